/* Carries the errands: chooses the edge and the way, and repeats each until its owner ends it.
 * Nothing about safety depends on what is decided here. */
#include "client.h"

enum {
    FIRST_TRIP_MS = 500, /* until a handshake or a reply has been timed */
    LONGEST_TRIP_MS = 15000,
    LEAST_MARGIN_MS = 150,
    LEAST_RETRY_MS = 20,
    HELD_MS = 750,
    LONGEST_BACK_OFF_MS = 4000, /* while the silence is short */
    STREAM_REPEAT_MS = 3000,
    MISSES_TO_DIAL = 4,
    READ_PATIENCE_MS = 5000 /* for which a device stays awake while its read is kept waiting */
};

uint32_t hg_date(const hg_client *c) {
    return (uint32_t)hg_divide(c->now + c->link.date_offset, HG_SECOND);
}

void hg_set_date(hg_client *c, uint32_t date) {
    c->link.date_offset = ((uint64_t)date * HG_SECOND - c->now) | HG_DATE_STEADY;
    c->link.date_lags = false;
}

/* A timer that has stepped by 50 days is more likely to have been set than to have run. */
void hg_note_step(hg_client *c, uint64_t before) {
    if (c->now - before > UINT32_MAX) {
        c->link.date_offset &= ~HG_DATE_STEADY;
    }
}

bool hg_is_date_due(hg_client *c, uint32_t date) {
    uint32_t today = hg_date(c);
    return hg_is_due(c, today < date ? c->now + (uint64_t)(date - today) * HG_SECOND : c->now);
}

static unsigned common_divisor(unsigned a, unsigned b) {
    while (b != 0) {
        unsigned rest = a % b;
        a = b;
        b = rest;
    }
    return a;
}

/* Each device steps through the edges by a stride of its own, so that a lost edge's devices spread. */
void hg_link_resume(hg_client *c) {
    hg_link *link = &c->link;
    unsigned edges = c->config.edge_count;
    if (link->trip == 0 || link->edge >= edges) {
        link->trip = FIRST_TRIP_MS;
        link->edge = (uint8_t)hg_random_below(c, edges);
    }
    link->stride = (uint8_t)(1 + hg_random_below(c, edges));
    while (common_divisor(link->stride, edges) != 1) {
        link->stride++;
    }
    link->misses = (uint8_t)hg_at_most(link->misses, MISSES_TO_DIAL - 1);
}

uint8_t hg_edge_after(const hg_client *c, uint8_t edge) {
    return (uint8_t)((unsigned)(edge + c->link.stride) % c->config.edge_count);
}

uint32_t hg_link_timeout(const hg_client *c) {
    return c->link.trip + hg_at_least(c->link.trip / 2, LEAST_MARGIN_MS);
}

/* A wait grows by half with each try. In a long outage it grows on to a minute, which spares the device's
 * SIM. */
static void back_off(hg_client *c, hg_errand *e, uint32_t first, uint32_t least) {
    uint32_t wait = first;
    for (unsigned i = 1; i < e->tries && wait < LONGEST_BACK_OFF_MS; i++) {
        wait += wait / 2;
    }
    wait = hg_clamp(hg_since(c, e->began) / 4, hg_at_least(wait, least), HG_MINUTE);
    e->due = hg_after(c, wait + hg_random_below(c, least > 0 ? wait / 2 : wait / 8));
    hg_wake_at(c, e->due);
}

void hg_errand_start(hg_client *c, unsigned errand, bool needs_stream) {
    hg_errand *e = &c->link.errands[errand];
    *e = (hg_errand){.active = true, .needs_stream = needs_stream, .serial = (uint8_t)(e->serial + 1)};
    hg_wake_at(c, c->now);
}

void hg_errand_stop(hg_client *c, unsigned errand) {
    c->link.errands[errand].active = false;
}

void hg_errand_retry(hg_client *c, unsigned errand, uint32_t least_ms) {
    hg_errand *e = &c->link.errands[errand];
    e->awaited = false;
    e->serial++;
    back_off(c, e, LEAST_RETRY_MS, hg_at_most(least_ms, HG_HOUR));
}

/* Has errands go to the next edge, if they go to this one. */
static void leave_edge(hg_client *c, uint8_t edge) {
    if (c->link.edge == edge) {
        c->link.edge = hg_edge_after(c, edge);
    }
}

static void note_kept_waiting(hg_client *c, hg_errand *e) {
    e->awaited = false;
    e->put_off = e != &c->link.errands[HG_ERRAND_WRITE] && hg_since(c, e->began) >= READ_PATIENCE_MS;
}

/* The edge may be cut off. A handshake is dear, so a connection is left less often as the refusals go on. */
void hg_errand_refused(hg_client *c, unsigned errand) {
    hg_errand *e = &c->link.errands[errand];
    uint32_t stay = hg_clamp(hg_since(c, e->began) / 4, HG_SECOND, 15 * HG_MINUTE);
    note_kept_waiting(c, e);
    hg_errand_retry(c, errand, 0);
    if (e->on_stream && e->tries > 1 && hg_stream_is_open(c) &&
        hg_since(c, c->connection.dialled_at) >= stay) {
        c->link.edge = e->edge;
        hg_hang_up(c);
    }
    leave_edge(c, e->edge);
}

void hg_link_retry_reads(hg_client *c) {
    for (hg_errand *e = c->link.errands; e < c->link.errands + HG_ERRANDS; e++) {
        if (e->put_off && !e->awaited) {
            e->due = c->now;
        }
        e->put_off = false;
    }
}

static bool can_use_datagrams(const hg_client *c, const hg_errand *e) {
    return hg_has_ticket(c) && !e->needs_stream;
}

static bool prefers_stream(const hg_client *c, const hg_errand *e) {
    return !can_use_datagrams(c, e) || c->datagrams.doubted || c->link.misses >= MISSES_TO_DIAL;
}

bool hg_link_can_send(const hg_client *c, unsigned errand) {
    return hg_stream_is_open(c) || can_use_datagrams(c, &c->link.errands[errand]);
}

bool hg_link_any(const hg_client *c, hg_errand_sign sign) {
    unsigned signs = 0;
    for (const hg_errand *e = c->link.errands; e < c->link.errands + HG_ERRANDS; e++) {
        if (e->active) {
            signs |= (e->put_off ? 0 : HG_KEEPS_AWAKE) | (e->awaited && e->on_stream ? HG_AWAITS_STREAM : 0) |
                     (can_use_datagrams(c, e) ? 0 : HG_LACKS_DATAGRAMS);
        }
        if (e->active && prefers_stream(c, e)) {
            signs |= e->tries == 0 ? HG_WANTS_STREAM | HG_WANTS_FIRST_TRY : HG_WANTS_STREAM;
        }
    }
    return (signs & sign) != 0;
}

bool hg_link_only_misses(const hg_client *c) {
    return c->link.misses >= MISSES_TO_DIAL && !c->datagrams.doubted && !hg_link_any(c, HG_LACKS_DATAGRAMS);
}

static void repeat_now(hg_client *c, hg_errand *e) {
    e->awaited = false;
    e->due = c->now;
    hg_wake_at(c, c->now);
}

static void count_trip(hg_link *link, uint32_t trip) {
    link->trip = (uint16_t)((3U * link->trip + hg_clamp(trip, 1, LONGEST_TRIP_MS) + 2) / 4);
}

void hg_link_stream_opened(hg_client *c) {
    hg_link *link = &c->link;
    if (!hg_has_ticket(c)) { /* connecting, the handshake and the greeting take three round trips */
        link->trip = (uint16_t)hg_clamp(hg_since(c, c->connection.dialled_at) / 3, 1, LONGEST_TRIP_MS);
    }
    link->edge = c->connection.edge;
    link->probes = 0;
    link->probe_at = c->now;
    for (hg_errand *e = link->errands; e < link->errands + HG_ERRANDS; e++) {
        if (e->active && prefers_stream(c, e)) {
            repeat_now(c, e);
        }
    }
}

void hg_link_stream_closed(hg_client *c) {
    hg_link *link = &c->link;
    link->misses =
        (uint8_t)hg_at_most(link->misses, MISSES_TO_DIAL - 1); /* datagrams get one try before a dial */
    for (hg_errand *e = link->errands; e < link->errands + HG_ERRANDS; e++) {
        if (e->active && e->awaited && e->on_stream) {
            repeat_now(c, e);
        }
    }
}

static void send_copy(hg_client *c, unsigned errand) {
    hg_errand *e = &c->link.errands[errand];
    bool on_stream = hg_stream_is_open(c) && prefers_stream(c, e);
    hg_frame frame;
    if (errand == HG_ERRAND_WRITE) {
        hg_writer_frame(c, &frame);
    } else if (errand == HG_ERRAND_POSITION) {
        hg_position_frame(c, &frame);
    } else if (on_stream) {
        hg_encode_fetch(&frame, hg_reader_next_id(c), &c->reader.place, c->prefix);
    } else {
        hg_encode_collect(&frame, hg_reader_next_id(c), &c->reader.place, c->prefix);
        hg_datagram_pad(c, &frame);
    }
    if (c->stopped) {
        return;
    }
    e->awaited = true;
    e->on_stream = on_stream;
    e->edge = on_stream ? c->connection.edge : c->link.edge;
    e->began = e->tries == 0 ? c->now : e->began;
    e->tries = (uint8_t)hg_at_most(e->tries + 1U, UINT8_MAX);
    unsigned copies = 1;
    uint32_t wait = hg_link_timeout(c);
    if (on_stream) {
        wait = hg_at_least(2 * wait, STREAM_REPEAT_MS) +
               (uint32_t)hg_frame_size(&frame) / 4; /* for a link of 32 kbit/s */
        hg_stream_send(c, &frame);
    } else {
        copies = hg_datagram_send(c, &frame, e->edge, errand);
        wait += wait * (copies - 1) / 2;
    }
    if (errand == HG_ERRAND_WRITE) {
        hg_writer_sent(c, copies);
    }
    if (e->awaited) { /* and not due again already, since its connection has failed */
        e->sent_at = c->now;
        back_off(c, e, wait, 0);
    }
}

static void time_out(hg_client *c, hg_errand *e) {
    e->corrected = false;
    if (!e->on_stream) {
        c->link.misses = (uint8_t)hg_at_most(c->link.misses + 1U, MISSES_TO_DIAL);
        leave_edge(c, e->edge);
    } else if (c->stream.heard_at <= e->sent_at && ++c->stream.timeouts >= 2) {
        hg_connection_fail(c, HG_ERR_UNREACHABLE);
    }
    e->awaited = false;
}

void hg_link_ping(hg_client *c) {
    hg_frame frame;
    if (c->pass.ticket_size > 0) {
        hg_encode_ping(&frame, 0);
        hg_datagram_send(c, &frame, c->connection.edge, HG_PROBE);
    }
}

/* While errands go by TLS because datagrams went unanswered, a ping now and then shows whether they pass
 * again. */
static void probe(hg_client *c) {
    hg_link *link = &c->link;
    if (link->misses >= MISSES_TO_DIAL && hg_stream_is_open(c) && hg_has_ticket(c) &&
        hg_is_due(c, link->probe_at)) {
        hg_link_ping(c);
        link->probes = (uint8_t)hg_at_most(link->probes + 1U, 9);
        link->probe_at = hg_after(c, HG_SECOND << link->probes);
        hg_wake_at(c, link->probe_at);
    }
}

void hg_link_tend(hg_client *c) {
    for (unsigned i = 0; i < HG_ERRANDS; i++) {
        hg_errand *e = &c->link.errands[i];
        if (!e->active || !hg_is_due(c, e->due)) {
            continue;
        }
        if (e->awaited && e->on_stream && c->stream.got > 0 && c->stream.heard_at > e->sent_at) {
            e->sent_at = c->now; /* a frame is arriving, and no answer can overtake it */
            back_off(c, e, STREAM_REPEAT_MS, 0);
            continue;
        }
        if (e->awaited) {
            time_out(c, e);
        }
        if (hg_link_can_send(c, i)) {
            send_copy(c, i);
        }
    }
    probe(c);
}

/* Takes an edge's word about the present copy of an errand that is no answer to it. */
static void take_notice(hg_client *c, hg_errand *e, const hg_reply *reply) {
    if (reply->kind == HG_REPLY_HINT) {
        if (c->datagrams.doubted &&
            !e->corrected) { /* a repeat would spoil the write's proof after a salvage */
            e->corrected = true;
            e->due = hg_after(c, HG_SECOND + 4 * hg_link_timeout(c));
        }
    } else if (reply->kind == HG_REPLY_AGAIN) {
        if (!e->corrected) {
            e->corrected = true;
            repeat_now(c, e);
        }
    } else if (reply->type == HG_TYPE_HELD) {
        note_kept_waiting(c, e);
        back_off(c, e, hg_at_least(2 * hg_link_timeout(c), HELD_MS), 0);
    } else if (reply->type == HG_TYPE_CUT_OFF) {
        note_kept_waiting(c, e);
        leave_edge(c, e->edge);
    } else if (reply->type == HG_TYPE_TOO_LARGE || reply->type == HG_TYPE_ERROR) {
        e->needs_stream = true;
        repeat_now(c, e);
    }
}

void hg_link_take_reply(hg_client *c, const hg_reply *reply) {
    const hg_sent *sent = reply->to;
    bool is_probe = sent->errand == HG_PROBE;
    hg_errand *e = &c->link.errands[is_probe ? 0 : sent->errand];
    bool current = !is_probe && e->active && e->serial == sent->serial;
    if (reply->first && reply->kind != HG_REPLY_HINT) {
        count_trip(&c->link, (uint32_t)c->now - sent->at);
    }
    if (reply->kind == HG_REPLY_FRAME || (reply->kind == HG_REPLY_AGAIN && is_probe)) {
        c->link.misses = 0;
    }
    if (current && reply->first && reply->kind != HG_REPLY_FRAME && sent->errand == HG_ERRAND_WRITE) {
        hg_writer_turned_away(c);
    }
    if (current && !e->on_stream && e->edge == sent->edge) {
        take_notice(c, e, reply);
    }
    if (current && reply->type == HG_TYPE_ANSWER) {
        c->link.edge = sent->edge; /* it knows of any command that it has announced */
    }
    if (reply->kind == HG_REPLY_FRAME && !hg_dispatch(c, reply->type, reply->body)) {
        hg_report(c, HG_ERR_PROTOCOL);
    }
}
