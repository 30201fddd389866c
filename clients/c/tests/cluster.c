/* The replicas' rules for one credential, as docs/reference describes them. Its writes begin with their
 * labels. */
#include "world.h"

#include <string.h>

typedef struct {
    uint8_t nonce[HG_ID_SIZE];
    uint64_t session, checksum, commit; /* the last is 0 unless it has run a write */
    bool refused;
} receipt;

cluster_facts cluster;
static struct {
    receipt newest, older[2]; /* those are of the last sessions that ran anything */
    bool live;                /* the newest */
    uint64_t barrier;         /* a registration with a lower since is stale */
    uint64_t forgotten;       /* one with a since below this may have run */
    uint64_t voucher_last, voucher_until;
    uint64_t lost_through; /* commit numbers through here are of a history that was lost */
    uint64_t view, made;
    uint64_t shared_through; /* a place of an earlier view is foreign only above this */
    uint64_t floor;          /* at which the histories diverge, or 0 if that is not known */
} table;

void reset_cluster(void) {
    memset(&table, 0, sizeof table);
    cluster = (cluster_facts){.id = 1, .commit = UINT64_C(453445636337000)};
    table.view = 1;
}

static void end_session(void) {
    if (table.newest.commit != 0 && table.newest.session != table.older[0].session) {
        table.forgotten = hg_max(table.forgotten, table.older[1].session);
        table.older[1] = table.older[0];
        table.older[0] = table.newest;
    }
    table.live = false;
}

static void open_session(const uint8_t *nonce) {
    end_session();
    table.newest = (receipt){.session = table.barrier = ++cluster.commit};
    memcpy(table.newest.nonce, nonce, HG_ID_SIZE);
    table.live = true;
}

void cluster_meet_rival(void) {
    open_session((const uint8_t *)"a rival's nonce.");
    table.newest.commit = ++cluster.commit;
}

void cluster_evict(void) {
    end_session();
}

void cluster_go_back(bool new_id) {
    uint64_t view = table.view, made = draw(2) ? table.made : 0;
    memset(&table, 0, sizeof table);
    table.view = view + 1;
    table.made = made;
    table.lost_through = cluster.commit;
    table.barrier = table.forgotten = cluster.commit += 1000000;
    cluster.id += new_id;
    cluster.history_began = w.now;
    memset(w.unprovable, true, (size_t)d.published + 1);
    for (unsigned edge = 0; edge < EDGES; edge++) {
        edge_restart(edge);
    }
}

void cluster_salvage(unsigned commands, uint64_t position, uint64_t shared_through, uint64_t floor) {
    uint64_t made = table.made;
    cluster_go_back(true);
    table.made = made;
    table.shared_through = shared_through;
    table.floor = floor;
    w.command_count = commands;
    w.position = position;
    for (command *c = w.commands; c < w.commands + commands; c++) {
        c->notice_sent = false;
    }
}

static bool is_foreign(uint64_t commit, uint64_t view) {
    return view != table.view && (table.shared_through == 0 || commit > table.shared_through);
}

static void run_write(uint64_t checksum, uint64_t label) {
    table.newest.checksum = checksum;
    table.newest.commit = ++cluster.commit;
    table.newest.refused = label % 17 == 0;
    table.voucher_last = table.newest.session;
    if (!table.newest.refused && w.faults.hostile == 0) {
        CHECK(w.runs[label]++ == 0 && label > w.last_run && d.outcomes[label] != HG_WITHDRAWN);
        w.commits[label] = cluster.commit;
        w.last_run = label;
    }
}

static const receipt *find_receipt(const uint8_t *nonce) {
    if (table.live && memcmp(table.newest.nonce, nonce, HG_ID_SIZE) == 0) {
        return &table.newest;
    }
    for (size_t i = 0; i < 2; i++) {
        if (memcmp(table.older[i].nonce, nonce, HG_ID_SIZE) == 0) {
            return &table.older[i];
        }
    }
    return NULL;
}

static void put_answer(hg_output *out, uint8_t result, const uint8_t *nonce, const receipt *r) {
    bool ended = result == HG_RESULT_STALE, ran = r != NULL && r->commit != 0;
    hg_put_number(out, 1, result);
    hg_put_number(out, 1, ended && r != NULL ? 6 : 2);
    hg_put_number(out, 8, result == HG_RESULT_REGISTERED ? table.newest.session : 0);
    hg_put_number(out, 8, cluster.commit);
    hg_put_number(out, 4, result == HG_RESULT_RETRY_LATER ? 300 : 0);
    hg_put_number(out, 8, 0);
    hg_put(out, hg_bytes_of(nonce, HG_ID_SIZE));
    if (ended && r != NULL) {
        hg_put_number(out, 8, r->session);
        hg_put_number(out, 8, ran);
        hg_put_number(out, 2, r->refused);
        hg_put_number(out, 8, ran ? hg_extend_digest(0, r->checksum) : 0);
    }
    bool replies = ran && (!ended || draw(2));
    hg_put_number(out, 8, 1);
    hg_put_number(out, 1, replies);
    if (replies) {
        hg_put_number(out, 1, r->refused ? HG_RESULT_REFUSED : HG_RESULT_REPLAYED);
        hg_put_number(out, 8, r->commit);
        hg_put_number(out, 8, r->refused);
    }
}

void cluster_submit(hg_input request, hg_output *answer, bool by_datagram) {
    static const receipt nothing_ran;
    uint8_t nonce[HG_ID_SIZE], hash[HG_SHA256_SIZE];
    CHECK(hg_take_u64(&request) == 0);
    hg_take_into(&request, nonce, sizeof nonce);
    uint64_t since = hg_take_u64(&request), checksum = 0, label = 0;
    hg_take(&request, 1 + HG_ID_SIZE + 8);
    if (hg_take_u8(&request) > 0) {
        checksum = hg_take_u64(&request);
        size_t size = hg_take_u32(&request);
        toy_sha256(NULL, request.rest, hash);
        hg_take_text(&request);
        CHECK(checksum == hg_number_at(hash, 8) && request.rest.size == size &&
              (since != 0 || w.faults.hostile > 0));
        label = hg_take_u64(&request);
    }
    const receipt *r = find_receipt(nonce);
    uint8_t result = HG_RESULT_STALE;
    if (chance(w.faults.refusal)) {
        result = HG_RESULT_RETRY_LATER;
        r = NULL;
    } else if (since > cluster.commit) {
        result = HG_RESULT_INVALID;
    } else if (r == NULL && since >= table.barrier) {
        open_session(nonce);
        r = &table.newest;
        if (label != 0) {
            run_write(checksum, label);
        }
        table.voucher_until = w.faults.refusal > 0 && d.wake == HG_WAKE_BY_TCP ? 0 : w.now + nonce[7] * DAY;
    } else if (r == NULL &&
               (since >= table.forgotten ||
                (w.now < table.voucher_until && since >= table.voucher_last && since > table.lost_through))) {
        r = &nothing_ran;
    } else if (r == NULL) {
        w.unprovable[label] = true;
    }
    put_answer(answer, r == &table.newest ? HG_RESULT_REGISTERED : result, nonce, r);
    bool vouches = w.now < table.voucher_until, refused = r == NULL && since <= table.lost_through;
    hg_put_number(answer, 1, vouches | (unsigned)refused << 1 | (unsigned)by_datagram << 2);
    hg_put_number(answer, vouches ? 4 : 0, (table.voucher_until - w.now) / HG_SECOND);
    hg_put_number(answer, refused ? 4 : 0, hg_min(w.now - cluster.history_began, UINT32_MAX));
    hg_put_number(answer, by_datagram ? 8 : 0, cluster_newest_command());
}

uint64_t cluster_newest_command(void) {
    return w.command_count > 0 ? w.commands[w.command_count - 1].commit : 1;
}

void cluster_add_command(size_t size, uint64_t life_ms) {
    if (w.command_count < COMMANDS) {
        w.commands[w.command_count++] = (command){
            .commit = ++cluster.commit, .size = size, .expires = life_ms != 0 ? w.now + life_ms : HG_NEVER};
    }
}

static void put_record(hg_output *out, command *c, uint64_t waited_ms) {
    bool expired = w.now >= c->expires, judged = c->expires != HG_NEVER;
    c->notice_sent = c->notice_sent || expired;
    for (int field = 0; field < 6; field++) {
        hg_put_number(out, 8, field == 2 ? c->commit : 0);
    }
    hg_put_number(out, 4, (expired ? 0 : c->size) | (uint32_t)judged << 30 | 1U << 28);
    hg_put(out, hg_bytes_of("\6\0\1\0k\1\0v", 8));
    if (judged) {
        hg_put_number(out, 8, 0);
        hg_put_number(out, 8, expired ? 0 : c->expires - w.now + waited_ms);
        hg_put_number(out, 1, expired ? 3 : 2);
    }
    hg_put_text(out, hg_text("commands/meter/valve"));
    hg_put_text(out, hg_text("control"));
    for (size_t i = 0; i < c->size && !expired; i++) {
        hg_put_number(out, 1, c->commit + i);
    }
}

/* Every command survives a step back in time, but a place from before it is sent back to the oldest. */
void cluster_fetch(hg_input request, hg_output *answer, uint64_t waited_ms) {
    hg_put_number(answer, 8, hg_take_u64(&request));
    uint64_t after = hg_take_u64(&request);
    hg_take(&request, 42);
    bool foreign = hg_take_u8(&request) & 16 && is_foreign(after, hg_take_u64(&request));
    bool refused = foreign || w.faults.reads_put_off || chance(w.faults.refusal);
    command *next = w.commands, *end = w.commands + (refused ? 0 : w.command_count);
    while (next < end && next->commit <= after) {
        next++;
    }
    bool released = next < end && next->cancelled, has_record = next < end && !released;
    hg_put_number(answer, 1, foreign ? HG_RESULT_INVALID : refused ? HG_RESULT_RETRY_LATER : HG_RESULT_OK);
    hg_put_number(answer, 1,
                  64U | (unsigned)foreign << 5 | (unsigned)released << 3 | (!refused && next + 1 >= end));
    hg_put_number(answer, 8, next + 1 < end ? next->commit : cluster.commit);
    hg_put_number(answer, 8, table.floor);
    hg_put_number(answer, 8, cluster.commit);
    hg_put_number(answer, 4, has_record);
    if (has_record) {
        put_record(answer, next, waited_ms);
    }
    hg_put_number(answer, 8, table.view);
    hg_put_number(answer, 8, 0);
    hg_put_number(answer, 1, 0);
}

/* A command counts as delivered if an advance passes it without naming it as withheld. */
static void advance(uint64_t to, uint64_t withheld_after, uint64_t withheld_through) {
    for (command *c = w.commands; c < w.commands + w.command_count && w.faults.hostile == 0; c++) {
        if (c->commit > w.position && c->commit <= to) {
            bool withheld = c->commit > withheld_after && c->commit <= withheld_through;
            CHECK(c->cancelled || (c->reported && (c->run || withheld || c->notice_sent)));
        }
    }
    w.position = hg_max(w.position, to);
}

void cluster_position(hg_input request, hg_output *answer) {
    hg_put_number(answer, 8, hg_take_u64(&request));
    uint8_t op = hg_take_u8(&request), result = HG_RESULT_OK;
    uint64_t commit = hg_take_u64(&request), after = 0, through = 0;
    hg_take_text(&request);
    hg_take_text(&request);
    if (op % 128 == 7 && hg_take_u8(&request) == 1) {
        after = hg_take_u64(&request);
        through = hg_take_u64(&request);
    }
    bool foreign = op >= 128 && is_foreign(commit, hg_number_at(hg_take(&request, 16).data, 8));
    uint64_t made = hg_take_u64(&request);
    CHECK(!request.overrun && request.rest.size == 0);
    if (w.faults.reads_put_off || chance(w.faults.refusal)) {
        result = HG_RESULT_RETRY_LATER;
    } else if (op % 128 == 1) {
        table.made = table.made != 0 ? table.made : ++cluster.commit;
    } else if (table.made == 0 || table.made > made) {
        result = HG_RESULT_NOT_FOUND;
    } else if (foreign) {
        result = HG_RESULT_INVALID;
    } else {
        advance(commit, after, through);
    }
    hg_put_number(answer, 1, result);
    hg_put_number(answer, 8, w.position);
    hg_put_number(answer, 8, table.made);
    hg_put_number(answer, 1, 0);
    hg_put_number(answer, 8, table.view);
    hg_put_number(answer, 8, 0);
}
