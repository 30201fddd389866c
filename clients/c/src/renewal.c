/* Renews the certificate, for the same key, and then tells the signer that the new one is in use. Each of the
 * two takes a connection of its own, which carries one JSON object each way. */
#include "client.h"
#include "text.h"

#include <string.h>

enum {
    ANSWER_MS = 20000, /* an edge lets a request wait 10 s for the signer */
    READS_IN_A_POLL = 64
};

/* The point follows from the certificate's hash, so it is the same after a reboot. */
uint32_t hg_renewal_date_between(const hg_client *c, uint32_t from, uint32_t to) {
    return from + (uint32_t)((to - from) * (c->pass.certificate >> 32) >> 32);
}

hg_status hg_renewal_note_certificate(hg_client *c) {
    const hg_platform *platform = c->config.platform;
    hg_certificate own;
    if (!hg_own_certificate(c, &own)) {
        return HG_ERR_CREDENTIAL;
    }
    uint64_t owner = hg_short_hash(platform, own.name);
    if (c->owner != 0 && c->owner != owner) {
        return HG_ERR_OTHER_DEVICE;
    }
    c->owner = owner;
    uint64_t origin = hg_origin(c, &own);
    if (origin != 0 && c->pass.origin != 0 && origin != c->pass.origin) {
        /* Commit numbers and revocations of an unrelated cluster, such as a test bench, mean nothing here. */
        memset(&c->reader, 0, sizeof c->reader);
        memset(&c->pass, 0, sizeof c->pass);
    }
    c->pass.origin = origin != 0 ? origin : c->pass.origin;
    uint64_t hash = hg_short_hash(platform, platform->certificates(platform->context)->certificates[0]);
    if (hash != c->pass.certificate) {
        c->pass.certificate = hash;
        c->pass.rotate_at = 0;
        c->pass.unconfirmed = own.began_ns > own.issued_ns;
        c->store.pass_misplaced = true;
        hg_drop_ticket(c);
    }
    if (c->renewal.doubts_date) { /* and so this certificate has only just been made */
        c->renewal.doubts_date = false;
        hg_set_date(c, own.began);
    }
    uint32_t life = own.ends - hg_at_most(own.began, own.ends);
    c->renewal.life = life;
    c->renewal.due = hg_renewal_date_between(c, own.ends - life / 3, own.ends - life / 6);
    return HG_OK;
}

static bool is_renewal_due(hg_client *c) {
    uint32_t due = c->renewal.due;
    return hg_is_date_due(c, c->pass.rotate_at != 0 ? (uint32_t)hg_min(due, c->pass.rotate_at) : due);
}

static uint32_t longest_pause(const hg_client *c) {
    return hg_clamp(c->renewal.life / 60, 1, HG_HOUR / HG_SECOND) * HG_SECOND;
}

void hg_renewal_failed(hg_client *c) {
    hg_renewal *r = &c->renewal;
    r->yielded = false;
    r->failures = (uint8_t)hg_at_most(r->failures + 1U, 12);
    r->retry_at = hg_after(c, hg_up_to(c, hg_at_most(HG_SECOND << r->failures, longest_pause(c))));
    if (!r->confirming) {
        hg_report(c, HG_ERR_RENEWAL);
    }
}

static bool put_request(hg_client *c, hg_output *out) {
    const hg_platform *platform = c->config.platform;
    if (c->renewal.confirming) {
        hg_put_string(out, "{\"confirm\":true}");
        return true;
    }
    size_t size = platform->signing_request(platform->context, c->packet, sizeof c->packet);
    hg_put_string(out, "{\"request\":\"");
    hg_put_base64(out, hg_bytes_of(c->packet, (size_t)hg_min(size, sizeof c->packet)));
    hg_put_string(out, "\"}");
    return size > 0 && !out->overrun;
}

static void decode_chain(hg_bytes answer, hg_output *out, hg_chain *chain) {
    hg_input in = hg_input_of(answer);
    for (chain->count = 0; chain->count < HG_MAX_CHAIN; chain->count++) {
        hg_bytes text;
        hg_skip_past(&in, "-----BEGIN CERTIFICATE-----");
        if (!hg_take_until(&in, "-----END CERTIFICATE-----", &text)) {
            return;
        }
        size_t from = out->size;
        hg_put_from_base64(out, text);
        chain->certificates[chain->count] = hg_bytes_of(out->data + from, out->size - from);
    }
}

static void take_answer(hg_client *c, hg_bytes answer) {
    const hg_platform *platform = c->config.platform;
    hg_renewal *r = &c->renewal;
    hg_chain chain;
    hg_output out = hg_output_to(c->config.renewal_buffer, answer.size); /* over the answer itself */
    hg_input dated = hg_input_of(answer);
    hg_skip_past(&dated, "\"date_ms\":");
    uint32_t date = (uint32_t)hg_divide(hg_take_decimal(&dated), HG_SECOND);
    bool good = !dated.overrun && !hg_contains(answer, "\"error\"");
    if (date != 0 && !r->doubts_date) {
        hg_set_date(c, date); /* by a date that is far ahead, each new certificate would be due at once */
    }
    decode_chain(answer, &out, &chain);
    good = good && (r->confirming || hg_trust_renewal(c, &chain, platform->tls_peer(platform->context)));
    hg_hang_up(c);
    c->connection.failures = 0;
    if (good && r->confirming) {
        c->pass.unconfirmed = false;
        r->retry_at = hg_after(c, longest_pause(c)); /* in case an edge keeps asking for another renewal */
    } else if (good && platform->certificates_replace(platform->context, &chain) &&
               hg_renewal_note_certificate(c) == HG_OK) {
        r->unreported = true;
    } else {
        hg_renewal_failed(c);
        return;
    }
    r->failures = 0;
    r->yielded = false;
    hg_save_pass(c);
}

static void exchange(hg_client *c) {
    hg_renewal *r = &c->renewal;
    hg_output out = hg_output_to(c->config.renewal_buffer, c->config.renewal_buffer_size);
    for (int i = 0; i < READS_IN_A_POLL; i++) {
        size_t got = hg_connection_read(c, out.data + r->got, out.capacity - r->got);
        r->got += got;
        if (c->connection.state != HG_TLS_VERIFIED) {
            return;
        }
        if (!r->asked) {
            r->asked = true;
            r->got = 0;
            c->connection.deadline = hg_after(c, ANSWER_MS + 2 * hg_link_timeout(c));
            if (!put_request(c, &out)) {
                hg_connection_fail(c, HG_ERR_RENEWAL);
            } else {
                hg_connection_write(c, hg_written(&out));
            }
            return;
        }
        if (got == 0) {
            return;
        }
        if (out.data[r->got - 1] == '\n') {
            take_answer(c, hg_bytes_of(out.data, r->got));
            return;
        }
        if (r->got == out.capacity) {
            hg_connection_fail(c, HG_ERR_RENEWAL);
            return;
        }
    }
    hg_wake_at(c, c->now);
}

void hg_renewal_tend(hg_client *c) {
    hg_renewal *r = &c->renewal;
    hg_connection *n = &c->connection;
    bool under_way = n->state != HG_TLS_CLOSED && n->for_renewal;
    if (under_way && !r->yielded && n->failures == 0 && hg_link_any(c, HG_WANTS_FIRST_TRY)) {
        r->yielded = true;
        hg_hang_up(c);
    } else if (under_way) {
        exchange(c);
        if (n->state != HG_TLS_CLOSED && hg_is_due(c, n->deadline)) {
            hg_connection_fail(c, HG_ERR_UNREACHABLE);
        }
        return;
    }
    bool knows_date = c->link.date_offset != 0;
    if (c->config.renewal_buffer == NULL || !knows_date) {
        return;
    }
    bool due = is_renewal_due(c) || (r->doubts_date && n->failures >= c->config.edge_count);
    /* Errands go first, unless their dials fail, as they do once the certificate has ended. */
    bool is_free = (n->state == HG_TLS_CLOSED || hg_stream_is_idle(c)) &&
                   (n->failures > 0 || !hg_link_any(c, HG_WANTS_FIRST_TRY));
    if ((due || c->pass.unconfirmed) && is_free && hg_is_due(c, hg_max(r->retry_at, n->dial_at))) {
        hg_hang_up(c);
        r->confirming = !due;
        r->asked = false;
        r->got = 0;
        hg_dial(c, true);
    }
}
