/* What the client keeps in flash. Each record's fields are listed once, for both saving and loading, in
 * state_fields and code_pass. They are little-endian, and follow each other without gaps. A pending write
 * follows the state. A later version may add to the end of the pass, where missing fields are 0. Any other
 * change needs another version of store.c's records. */
#include "client.h"
#include "store.h"

#include <stddef.h>
#include <string.h>

typedef struct {
    bool loading;
    hg_input in;
    hg_output out;
} coder;

static void code_bytes(coder *k, uint8_t *bytes, size_t size) {
    if (k->loading) {
        hg_take_into(&k->in, bytes, size);
    } else {
        hg_put_from(&k->out, bytes, size);
    }
}

static void code_number(coder *k, void *number, size_t size) {
    const uint16_t one = 1;
    bool little_endian = *(const uint8_t *)&one == 1;
    for (size_t i = 0; i < size; i++) {
        code_bytes(k, (uint8_t *)number + (little_endian ? i : size - 1 - i), 1);
    }
}

#define CODE_NUMBER(k, number) code_number(k, &(number), sizeof(number))

enum {
    STATE_SIZE = 208,
    LOAD_TRIES = 16,
    OWED = 1, /* in hg_store.due */
    MISSED = 2
};

#define FIELD(name, is_number)                                                                               \
    { offsetof(hg_client, name), sizeof((hg_client *)0)->name, is_number }
#define NUMBER(name) FIELD(name, true)
#define BYTES(name) FIELD(name, false)

static const struct {
    uint16_t offset;
    uint8_t size;
    bool is_number;
} state_fields[] = {NUMBER(owner),
                    BYTES(cluster),
                    NUMBER(seen),
                    NUMBER(store.saved_at),

                    NUMBER(link.date_offset),
                    NUMBER(link.trip),
                    NUMBER(link.edge),
                    NUMBER(link.misses),

                    NUMBER(writer.write.label),
                    NUMBER(store.outcome),
                    NUMBER(writer.write.cause),
                    NUMBER(writer.write.commit),
                    NUMBER(writer.write.offset),
                    NUMBER(writer.write.session),
                    BYTES(writer.id),
                    BYTES(writer.finished),
                    BYTES(writer.nonce),
                    NUMBER(writer.since),
                    NUMBER(writer.bound),
                    NUMBER(writer.next_since),
                    NUMBER(writer.voucher_until),

                    NUMBER(reader.subject),
                    NUMBER(reader.place.commit),
                    NUMBER(reader.place.view),
                    NUMBER(reader.place.accepted),
                    NUMBER(reader.handed),
                    NUMBER(reader.made),
                    NUMBER(store.due),
                    NUMBER(reader.withheld_after),
                    NUMBER(reader.withheld_through)};

static void code_state(coder *k, hg_client *c) {
    c->store.saved_at = c->now;
    c->store.outcome = (uint8_t)c->writer.write.outcome;
    c->store.due = (uint8_t)((c->reader.owed ? OWED : 0) | (c->reader.missed ? MISSED : 0));
    for (size_t i = 0; i < sizeof state_fields / sizeof state_fields[0]; i++) {
        uint8_t *field = (uint8_t *)c + state_fields[i].offset;
        if (state_fields[i].is_number) {
            code_number(k, field, state_fields[i].size);
        } else {
            code_bytes(k, field, state_fields[i].size);
        }
    }
    c->writer.write.outcome = (hg_outcome)c->store.outcome;
    c->reader.owed = c->store.due & OWED;
    c->reader.missed = c->store.due & MISSED;
}

static void code_pass(coder *k, hg_pass *pass) {
    code_bytes(k, pass->cluster, HG_ID_SIZE);
    CODE_NUMBER(k, pass->certificate);
    code_bytes(k, pass->keys, sizeof pass->keys);
    CODE_NUMBER(k, pass->renew);
    CODE_NUMBER(k, pass->end);
    uint64_t *replaced = pass->replaced;
    for (hg_revocation *revoked = pass->revoked; revoked < pass->revoked + HG_DISTRUSTED; revoked++) {
        code_number(k, replaced++, sizeof *replaced);
        CODE_NUMBER(k, revoked->edge);
        CODE_NUMBER(k, revoked->before);
    }
    CODE_NUMBER(k, pass->rotate_at);
    CODE_NUMBER(k, pass->unconfirmed);
    CODE_NUMBER(k, pass->ticket_size);
    pass->ticket_size = (uint16_t)hg_at_most(pass->ticket_size, HG_MAX_TICKET);
    code_bytes(k, pass->ticket, pass->ticket_size);
    if (k->loading || pass->origin != 0) {
        CODE_NUMBER(k, pass->origin);
    }
}

static bool append(hg_client *c, hg_record_kind kind) {
    uint8_t head[sizeof(hg_pass)];
    coder k = {.out = hg_output_to(head, sizeof head)};
    hg_bytes write = {c->config.write_buffer, 0};
    if (kind == HG_RECORD_PASS) {
        code_pass(&k, &c->pass);
    } else {
        code_state(&k, c);
        write.size = c->writer.write.outcome == HG_PENDING ? c->writer.size : 0;
    }
    return hg_store_append(&c->store, c->config.platform, kind, hg_written(&k.out), write);
}

static bool append_misplaced_pass(hg_client *c) {
    if (c->store.pass_misplaced && append(c, HG_RECORD_PASS)) {
        c->store.pass_misplaced = false;
    }
    return !c->store.pass_misplaced;
}

/* Saves everything in the next sector that works. */
static bool move_on(hg_client *c) {
    const hg_platform *platform = c->config.platform;
    uint32_t from = c->store.sector, mark = c->store.mark;
    for (uint32_t step = 1; step < platform->sector_count; step++) {
        if (hg_store_begin_sector(&c->store, platform, (from + step) % platform->sector_count) &&
            append(c, HG_RECORD_STATE) && append_misplaced_pass(c)) {
            hg_store_mark(platform, mark);
            return true;
        }
    }
    return false;
}

void hg_save(hg_client *c) {
    if (!c->stopped && !(append(c, HG_RECORD_STATE) && append_misplaced_pass(c)) && !move_on(c)) {
        c->stopped = true;
    }
    c->reader.unsaved = false;
    hg_read_timer(c);
}

void hg_save_pass(hg_client *c) {
    c->store.pass_misplaced = true;
    hg_save(c);
}

/* Reads the state and then the pass into the client's packet, and any write into its buffer. */
static hg_status load(hg_client *c) {
    const hg_platform *platform = c->config.platform;
    hg_extent newest[HG_RECORD_KINDS];
    hg_status status = hg_store_scan(&c->store, platform, newest);
    if (status != HG_OK || newest[HG_RECORD_STATE].size == 0) {
        return status;
    }
    hg_output state = hg_output_to(c->packet, STATE_SIZE);
    hg_output pass = hg_output_to(c->packet + STATE_SIZE, sizeof c->packet - STATE_SIZE);
    hg_output write = hg_output_to(c->config.write_buffer, c->config.write_buffer_size);
    if (!hg_store_read(platform, &newest[HG_RECORD_PASS], &pass, &pass) ||
        !hg_store_read(platform, &newest[HG_RECORD_STATE], &state, &write)) {
        return HG_ERR_FLASH;
    }
    coder k = {.loading = true, .in = hg_input_of(hg_written(&pass))};
    code_pass(&k, &c->pass);
    k.in = hg_input_of(hg_written(&state));
    code_state(&k, c);
    uint64_t saved_at = c->store.saved_at;
    if (c->store.goes_by_mark && c->pass.origin == 0) { /* version 0.7.0 saved no origin, and left no marks */
        return HG_ERR_FLASH;
    }
    if (memcmp(c->pass.cluster, c->cluster, HG_ID_SIZE) != 0) {
        c->pass.ticket_size = 0;
    }
    if (!platform->clock_kept || c->now < saved_at) {
        if (c->link.date_offset != 0) { /* it is no earlier than it was */
            c->link.date_offset += (saved_at - c->now) & ~HG_DATE_STEADY;
        }
        c->link.date_lags = true;
        c->writer.voucher_until = 0;
    } else {
        hg_note_step(c, saved_at);
    }
    c->writer.size = (uint32_t)write.size;
    if (write.overrun) {
        return HG_ERR_TOO_LARGE;
    }
    return c->writer.write.outcome == HG_PENDING && write.size < HG_WRITE_BUFFER(1) ? HG_ERR_NEWER_STATE
                                                                                    : HG_OK;
}

/* A torn cell may spoil a record that has just read well. */
hg_status hg_load(hg_client *c) {
    hg_status status = HG_ERR_FLASH;
    for (int tries = 0; tries < LOAD_TRIES && status == HG_ERR_FLASH; tries++) {
        status = load(c);
    }
    return status;
}
