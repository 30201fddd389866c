/* Publishes one write at a time, each in a registration of its own, as docs/reference/firmware.md describes.
 *
 * A pending write is first unbound: it is in flash, and has never left the device under its present nonce. It
 * is bound to a nonce and a since just before it is sent, and that is saved first. From then on only the
 * cluster's proof that it never ran can unbind it. Without a safe since, an empty registration asks for one
 * first. */
#include "client.h"

#include <string.h>

enum {
    VOUCHER_DAYS = 35,
    SUBMIT_HEAD = 64,       /* the bytes of a Submit before its write */
    TAKEOVER_SAFE_MS = 4000 /* after an answer, no other program can have taken the credential over */
};

static bool is_pending(const hg_writer *w) {
    return w->write.outcome == HG_PENDING;
}

static bool has_safe_since(const hg_client *c) {
    const hg_writer *w = &c->writer;
    return c->now < w->voucher_until || c->now < w->sure_until;
}

static void forget_since(hg_writer *w) {
    w->next_since = w->voucher_until = w->sure_until = 0;
}

static void start_errand(hg_client *c) {
    hg_errand_start(c, HG_ERRAND_WRITE, SUBMIT_HEAD + c->writer.size > HG_MAX_IN_PIECES);
}

/* The form of the nonce asks for a voucher. */
static void begin_registration(hg_client *c, uint64_t since) {
    hg_writer *w = &c->writer;
    hg_output out = hg_output_to(w->nonce, HG_ID_SIZE);
    hg_put_from(&out, w->id, sizeof w->id);
    hg_put_string(&out, "vch");
    hg_put_u8(&out, VOUCHER_DAYS);
    hg_random(c, w->nonce + out.size, HG_ID_SIZE - out.size);
    w->since = since;
    w->began = c->now;
    w->sent_blind = false;
    w->unaccounted = 0;
}

/* The caller saves. */
static void bind_write(hg_client *c) {
    begin_registration(c, c->writer.next_since);
    c->writer.bound = true;
    c->writer.asking = false;
}

/* Follows proof that no copy of the write has run, or ever will. The caller need not save: after a reboot the
 * old registration is repeated, and the cluster gives the same proof or none. */
static void unbind_write(hg_client *c) {
    hg_writer *w = &c->writer;
    w->sent_before = w->sent_before || w->bound;
    w->bound = w->asking = false;
    forget_since(w);
    start_errand(c);
}

static void finish(hg_client *c, hg_outcome outcome) {
    hg_writer *w = &c->writer;
    if (outcome == HG_UNKNOWN || w->asking) {
        forget_since(w); /* a late copy of the registration may still open a session */
    }
    w->write.outcome = outcome;
    w->bound = w->asking = false;
    w->unreported = true;
    hg_errand_stop(c, HG_ERRAND_WRITE);
    hg_save(c);
}

void hg_writer_resume(hg_client *c) {
    hg_writer *w = &c->writer;
    if (w->write.outcome == HG_NO_WRITE) {
        hg_random(c, w->id, sizeof w->id);
    }
    if (is_pending(w)) {
        w->began = c->now;
        w->sent_before = w->bound;
        start_errand(c);
    }
}

hg_status hg_publish(hg_client *client, uint64_t label, const char *topic, const void *payload, size_t size) {
    hg_writer *w = &client->writer;
    if (client->stopped) {
        return HG_ERR_FLASH;
    }
    if (is_pending(w) || w->unreported) {
        return HG_ERR_BUSY;
    }
    if (topic == NULL || !hg_is_topic(hg_text(topic))) {
        return HG_ERR_TOPIC;
    }
    hg_output out = hg_output_to(client->config.write_buffer, client->config.write_buffer_size);
    if (size > HG_MAX_PAYLOAD || HG_WRITE_BUFFER(strlen(topic) + size) > out.capacity) {
        return HG_ERR_TOO_LARGE;
    }
    hg_read_timer(client);
    hg_encode_write(client->config.platform, &out, hg_text(topic), hg_bytes_of(payload, size));
    w->size = (uint32_t)out.size;
    w->write = (hg_write){.label = label, .outcome = HG_PENDING};
    w->sent_before = false;
    start_errand(client);
    if (has_safe_since(client) && hg_link_can_send(client, HG_ERRAND_WRITE)) {
        bind_write(client); /* now, so that one save serves for both steps */
    }
    hg_save(client);
    return client->stopped ? HG_ERR_FLASH : HG_OK;
}

hg_write hg_last_write(const hg_client *client) {
    return client->writer.write;
}

hg_status hg_give_up(hg_client *client) {
    if (!client->stopped && is_pending(&client->writer)) {
        hg_read_timer(client);
        finish(client, client->writer.bound ? HG_UNKNOWN : HG_WITHDRAWN);
    }
    return client->stopped ? HG_ERR_FLASH : HG_OK;
}

void hg_writer_frame(hg_client *c, hg_frame *frame) {
    hg_writer *w = &c->writer;
    if (!w->bound && !w->asking) {
        if (has_safe_since(c)) {
            bind_write(c);
            hg_save(c);
        } else {
            forget_since(w);
            begin_registration(c, c->seen);
            w->asking = true;
        }
    }
    hg_registration registration = {.nonce = w->nonce,
                                    .finished = w->finished,
                                    .since = w->since,
                                    .window = HG_WINDOW_OF_ONE_THAT_YIELDS,
                                    .write = {c->config.write_buffer, w->bound ? w->size : 0}};
    hg_encode_registration(frame, &registration);
}

void hg_writer_sent(hg_client *c, unsigned copies) {
    hg_writer *w = &c->writer;
    w->sent_blind = w->sent_blind || w->unaccounted > 0;
    w->unaccounted += copies;
}

void hg_writer_turned_away(hg_client *c) {
    if (c->writer.unaccounted > 0) {
        c->writer.unaccounted--;
    }
}

/* One of the two proofs in docs/reference/vouchers.md, "After a salvage". The two clocks may differ in rate.
 */
static bool is_newer_than(const hg_client *c, uint64_t age_ms) {
    return !c->writer.sent_before && c->now - c->writer.began < age_ms - age_ms / 64;
}

/* Follows the loss of the history in which the write was bound. */
static void lose_history(hg_client *c, bool never_ran) {
    if (never_ran) {
        unbind_write(c);
        hg_save(c); /* this proof cannot be had again */
    } else {
        finish(c, HG_UNKNOWN);
    }
}

void hg_writer_change_cluster(hg_client *c, uint64_t uptime_ms) {
    hg_writer *w = &c->writer;
    memset(w->finished, 0, HG_ID_SIZE);
    forget_since(w);
    if (w->bound) {
        lose_history(c, w->unaccounted == 0 && is_newer_than(c, uptime_ms));
    } else if (is_pending(w)) {
        unbind_write(c);
    }
}

/* Notes that the registration has had a session, which is now done with. */
static void end_session(hg_client *c, const hg_answer *answer) {
    hg_writer *w = &c->writer;
    hg_copy_id(w->finished, w->nonce);
    w->next_since = hg_max(w->since, hg_max(answer->commit, answer->session));
    w->voucher_until = w->began + (uint64_t)answer->voucher_seconds * (HG_SECOND / 2);
    w->sure_until = answer->result == HG_RESULT_REGISTERED ? w->began + TAKEOVER_SAFE_MS : 0;
}

static bool is_stored(uint8_t reply) {
    return reply == HG_RESULT_APPLIED || reply == HG_RESULT_REPLAYED || reply == HG_RESULT_ALREADY_APPLIED;
}

static void settle(hg_client *c, const hg_answer *answer, hg_outcome outcome, uint64_t session) {
    hg_write *write = &c->writer.write;
    if (outcome == HG_STORED) {
        write->session = session;
    }
    if (outcome == HG_STORED && is_stored(answer->reply.result)) {
        write->commit = answer->reply.commit;
        write->offset = answer->reply.offset;
    }
    if (outcome == HG_REFUSED && answer->reply.result == HG_RESULT_REFUSED) {
        write->cause = (uint8_t)hg_min(answer->reply.offset, UINT8_MAX);
    }
    end_session(c, answer);
    finish(c, outcome);
}

static void take_grant(hg_client *c, const hg_answer *answer) {
    uint8_t reply = answer->reply.result;
    if (is_stored(reply)) {
        settle(c, answer, HG_STORED, answer->session);
    } else if (reply == HG_RESULT_REFUSED) {
        settle(c, answer, HG_REFUSED, answer->session);
    } else if (reply == HG_RESULT_CONFLICT || reply == HG_RESULT_STALE) {
        finish(c, HG_UNKNOWN); /* the saved state has been copied */
    } else {
        hg_errand_retry(c, HG_ERRAND_WRITE, answer->retry_after_ms);
    }
}

/* The registration has no session, and never will. */
static void take_ending(hg_client *c, const hg_answer *answer) {
    bool known = answer->result == HG_RESULT_STALE && answer->has_receipt;
    uint64_t checksum = hg_number_at(c->config.write_buffer, 8);
    if (known && answer->receipt.through == 0 && answer->receipt.digest == 0) {
        if (answer->receipt.session != 0) {
            hg_copy_id(c->writer.finished, c->writer.nonce);
        }
        unbind_write(c);
    } else if (known && answer->receipt.through == 1 &&
               answer->receipt.digest == hg_extend_digest(0, checksum)) {
        settle(c, answer, answer->receipt.refused & 1 ? HG_REFUSED : HG_STORED, answer->receipt.session);
    } else {
        lose_history(c, !known && !c->writer.sent_blind && is_newer_than(c, answer->refused_for_ms));
    }
}

void hg_writer_take(hg_client *c, const hg_answer *answer) {
    hg_writer *w = &c->writer;
    if (!(w->bound || w->asking) || !answer->has_nonce || memcmp(answer->nonce, w->nonce, HG_ID_SIZE) != 0) {
        return;
    }
    bool granted = answer->result == HG_RESULT_REGISTERED;
    bool ended = answer->result == HG_RESULT_STALE || answer->result == HG_RESULT_INVALID;
    if ((granted || ended) && answer->commit != 0) {
        c->seen = hg_max(answer->commit, answer->session); /* it falls if history has been lost */
    }
    if (granted || ended) {
        hg_reader_hear(c, answer->newest != 0 ? answer->newest : HG_NEWEST_UNKNOWN);
        hg_link_retry_reads(c);
    }
    if (!granted && !ended) {
        hg_errand_retry(c, HG_ERRAND_WRITE, answer->retry_after_ms);
    } else if (w->bound && granted) {
        take_grant(c, answer);
    } else if (w->bound) {
        take_ending(c, answer);
    } else if (granted) {
        end_session(c, answer);
        w->asking = false;
        w->sure_until =
            c->now + HG_SECOND; /* the session has run nothing, so its since is to be used at once */
        start_errand(c);
    } else {
        w->asking = false;
        hg_errand_retry(c, HG_ERRAND_WRITE, 0);
    }
}
