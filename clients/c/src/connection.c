/* The one TLS connection, which the stream and the renewal take in turns: dialling, vetting the edge, backing
 * off. */
#include "client.h"
#include "text.h"

enum {
    LEAST_DIAL_MS = 5000,
    REDIAL_MS = 50,
    LONGEST_REDIAL_MS = 5000, /* while the silence is short */
    SECONDS_IN_A_DAY = 86400
};

/* The label lets a busy edge tell the devices behind one address apart. It changes daily, so as not to track
 * them. */
static void make_label(hg_client *c) {
    uint8_t seed[16], hash[8];
    hg_set_number(seed, 8, c->pass.certificate);
    hg_set_number(seed + 8, 8, c->link.date_offset != 0 ? hg_date(c) / SECONDS_IN_A_DAY : 0);
    hg_set_number(hash, sizeof hash, hg_short_hash(c->config.platform, hg_bytes_of(seed, sizeof seed)));
    hg_output out = hg_output_to((uint8_t *)c->connection.label, sizeof c->connection.label);
    hg_put_string(&out, "harrowgate-device/");
    hg_put_hex(&out, hg_bytes_of(hash, sizeof hash));
    hg_put_u8(&out, 0);
}

static void take_failure(hg_client *c, int code) {
    hg_connection_fail(c, code == HG_IO_REJECTED ? HG_ERR_REJECTED : HG_ERR_UNREACHABLE);
    if (code == HG_IO_BUSY) {
        c->connection.dial_at = hg_after(c, hg_up_to(c, 2 * LONGEST_REDIAL_MS));
    }
}

void hg_dial(hg_client *c, bool for_renewal) {
    const hg_platform *platform = c->config.platform;
    hg_connection *n = &c->connection;
    if (hg_since(c, n->dial_at) > HG_MINUTE) { /* the last failures were of another time */
        n->failures = 0;
    }
    /* A dial for a routine reason goes to any edge. So the fleet spreads back over edges that have returned.
     */
    if (n->failures == 0) {
        n->edge = hg_link_any(c, HG_WANTS_STREAM) ? c->link.edge
                                                  : (uint8_t)hg_random_below(c, c->config.edge_count);
    }
    /* An edge that is dropping datagrams may turn away a dial that is made only because they went unanswered.
     */
    bool fallback = !for_renewal && n->failures == 0 && hg_link_only_misses(c);
    make_label(c);
    n->protocols[0] = for_renewal ? "harrowgate-renewal" : "harrowgate/5";
    n->protocols[1] = n->label;
    n->protocols[2] = fallback ? "harrowgate-fallback" : NULL;
    n->protocols[3] = NULL;
    n->state = HG_TLS_SHAKING;
    n->for_renewal = for_renewal;
    n->dialled_at = c->now;
    int code = platform->tls_open(platform->context, n->edge, n->protocols);
    hg_read_timer(c);
    n->deadline =
        hg_after(c, hg_at_least(6 * hg_link_timeout(c), LEAST_DIAL_MS) << hg_at_most(n->failures / 2U, 4));
    hg_wake_at(c, c->now);
    if (code < 0) {
        take_failure(c, code);
    }
}

size_t hg_connection_read(hg_client *c, uint8_t *out, size_t size) {
    const hg_platform *platform = c->config.platform;
    int got = platform->tls_read(platform->context, out, size);
    if (got < 0) {
        take_failure(c, got);
        return 0;
    }
    if (c->connection.state == HG_TLS_SHAKING) {
        hg_bytes peer = platform->tls_peer(platform->context);
        if (peer.size == 0 && got == 0) {
            return 0;
        }
        if (!hg_trust_edge(c, peer)) {
            hg_connection_fail(c, HG_ERR_UNTRUSTED_EDGE);
            hg_link_ping(c); /* the fault may be the device's date */
            return 0;
        }
        c->connection.state = HG_TLS_VERIFIED;
    }
    return (size_t)hg_min((size_t)got, size);
}

bool hg_connection_write(hg_client *c, hg_bytes data) {
    const hg_platform *platform = c->config.platform;
    bool written = platform->tls_write(platform->context, data);
    hg_read_timer(c);
    if (!written) {
        hg_connection_fail(c, HG_ERR_UNREACHABLE);
    }
    return written;
}

void hg_hang_up(hg_client *c) {
    const hg_platform *platform = c->config.platform;
    if (c->connection.state != HG_TLS_CLOSED) {
        c->connection.state = HG_TLS_CLOSED;
        platform->tls_close(platform->context);
        hg_link_stream_closed(c);
        hg_wake_at(c, c->now);
    }
}

void hg_connection_fail(hg_client *c, hg_status cause) {
    hg_connection *n = &c->connection;
    bool needless =
        n->state == HG_TLS_GREETED && cause == HG_ERR_UNREACHABLE && !hg_link_any(c, HG_AWAITS_STREAM);
    hg_hang_up(c);
    if (!needless) {
        hg_report(c, cause);
    }
    if (n->for_renewal) {
        hg_renewal_failed(c);
    }
    if (n->failures == 0) {
        n->failing_since = c->now;
    }
    n->failures = (uint8_t)hg_at_most(n->failures + 1U, UINT8_MAX);
    n->edge = hg_edge_after(c, n->edge);
    /* A handshake costs as much as ten readings, so the pause goes on growing in a long outage. */
    uint32_t least = hg_at_most((uint32_t)REDIAL_MS << hg_at_most(n->failures, 8), LONGEST_REDIAL_MS);
    n->dial_at = hg_after(c, hg_up_to(c, hg_clamp(hg_since(c, n->failing_since) / 4, least, 15 * HG_MINUTE)));
}
