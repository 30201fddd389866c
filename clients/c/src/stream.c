/* Frames over TLS. The device dials to get a ticket, and for errands that datagrams cannot carry. */
#include "client.h"

#include <string.h>

enum {
    LARGEST_FRAME = 4194304,
    READS_IN_A_POLL = 64,
    KEEP_MS = 30000,  /* a connection that errands have needed is kept so long for the next */
    YOUNG_MS = 10000, /* see hg_datagrams.young_to */
    TICKET_WAIT_MS = 5000
};

bool hg_stream_is_open(const hg_client *c) {
    return c->connection.state == HG_TLS_GREETED;
}

bool hg_stream_is_idle(const hg_client *c) {
    return hg_stream_is_open(c) && !c->stream.asked && !hg_link_any(c, HG_AWAITS_STREAM);
}

void hg_stream_send(hg_client *c, const hg_frame *frame) {
    size_t size = hg_frame_size(frame);
    for (size_t from = 0; from < size && hg_stream_is_open(c); from += HG_MAX_DATAGRAM) {
        hg_output out = hg_output_to(c->packet, HG_MAX_DATAGRAM);
        hg_put_frame(&out, frame, from, (size_t)hg_min(size - from, HG_MAX_DATAGRAM));
        hg_connection_write(c, hg_written(&out));
    }
}

static bool take_ticket(hg_client *c, hg_bytes body) {
    const hg_platform *platform = c->config.platform;
    hg_pass *pass = &c->pass;
    hg_ticket t;
    uint8_t keys[sizeof pass->keys];
    if (!hg_decode_ticket(body, &t)) {
        return false;
    }
    if (!c->stream.asked) {
        return true;
    }
    c->stream.asked = false;
    hg_set_date(c, t.date);
    if (t.ticket.size == 0 || t.end <= t.date ||
        !platform->tls_export(platform->context, "EXPORTER-harrowgate-datagram-1", keys, sizeof keys)) {
        return true;
    }
    hg_drop_ticket(c);
    hg_copy_id(pass->cluster, c->cluster);
    memcpy(pass->keys, keys, sizeof keys);
    memcpy(pass->ticket, t.ticket.data, t.ticket.size);
    pass->ticket_size = (uint16_t)t.ticket.size;
    pass->end = t.end;
    uint32_t life = t.end - t.date;
    pass->renew = t.date + life / 2 + hg_random_below(c, life / 3 + 1);
    c->datagrams.marks[c->connection.edge] = t.mark;
    c->datagrams.young_to = hg_after(c, YOUNG_MS);
    c->stream.keep_until = 0;
    hg_save_pass(c);
    return true;
}

static void take_error(hg_client *c, hg_bytes body) {
    uint8_t code = body.size > 0 ? body.data[0] : 0;
    if (code == HG_ERROR_BUSY) {
        hg_connection_fail(c, HG_ERR_UNREACHABLE);
    } else if (code == HG_ERROR_REVOKED) {
        hg_connection_fail(c, HG_ERR_REVOKED);
    } else if (code == HG_ERROR_ROLE) {
        hg_connection_fail(c, HG_ERR_FORBIDDEN);
        hg_reader_refused(
            c, HG_ERR_FORBIDDEN); /* so that reading does not end the connections that writes need */
    } else {
        hg_connection_fail(c, HG_ERR_PROTOCOL);
    }
}

static bool take_greeting(hg_client *c, hg_bytes body) {
    hg_greeting greeting;
    if (!hg_decode_greeting(body, &greeting)) {
        return false;
    }
    c->connection.state = HG_TLS_GREETED;
    hg_greeted(c, &greeting);
    hg_link_stream_opened(c);
    return true;
}

static bool take_frame(hg_client *c, uint8_t type, hg_bytes body, bool cut) {
    if (type == HG_TYPE_ERROR) {
        take_error(c, body);
        return true;
    }
    if (!hg_stream_is_open(c)) {
        return type == HG_TYPE_WAIT || (type == HG_TYPE_GREETING && take_greeting(c, body));
    }
    c->connection.failures = 0;
    c->stream.timeouts = 0;
    if (type == HG_TYPE_DELIVERY) {
        return !c->stream.to_commands || hg_reader_take(c, body, cut);
    }
    return !cut && (type == HG_TYPE_TICKET ? take_ticket(c, body) : hg_dispatch(c, type, body));
}

/* Reads on in the present frame's body, and passes it on once it is whole. Of a body that does not fit its
 * buffer, the middle is dropped, which leaves a Delivery its head and its tail. Returns how much it has read.
 */
static size_t read_body(hg_client *c) {
    hg_stream *s = &c->stream;
    uint8_t *buffer = s->to_commands ? c->config.command_buffer : s->body;
    size_t capacity = s->to_commands ? c->config.command_buffer_size : sizeof s->body;
    size_t size = hg_u32_at(s->header) - 2, at = s->got - HG_FRAME_HEADER, got = 0;
    size_t kept = (size_t)hg_min(size, capacity), dropped = size - kept;
    size_t head = dropped > 0 ? kept - HG_DELIVERY_TAIL : kept;
    if (at < head) {
        got = hg_connection_read(c, buffer + at, head - at);
    } else if (at < head + dropped) {
        got = hg_connection_read(c, c->packet, (size_t)hg_min(head + dropped - at, sizeof c->packet));
    } else if (at < size) {
        got = hg_connection_read(c, buffer + at - dropped, size - at);
    }
    s->got += (uint32_t)got;
    if (at + got < size) {
        return got;
    }
    s->got = 0;
    if (!take_frame(c, s->header[5], hg_bytes_of(buffer, kept), dropped > 0)) {
        hg_connection_fail(c, HG_ERR_PROTOCOL);
    }
    s->to_commands = false;
    return 1;
}

static size_t read_header(hg_client *c) {
    hg_stream *s = &c->stream;
    size_t got = hg_connection_read(c, s->header + s->got, HG_FRAME_HEADER - s->got);
    s->got += (uint32_t)got;
    if (s->got == HG_FRAME_HEADER) {
        uint32_t length = hg_u32_at(s->header);
        s->to_commands = s->header[5] == HG_TYPE_DELIVERY && c->link.errands[HG_ERRAND_FETCH].active;
        if (length < 2 || length > LARGEST_FRAME || s->header[4] != HG_WIRE_VERSION) {
            hg_connection_fail(c, HG_ERR_PROTOCOL);
        }
    }
    return got;
}

static bool is_ours(const hg_client *c) {
    return c->connection.state != HG_TLS_CLOSED && !c->connection.for_renewal;
}

void hg_stream_receive(hg_client *c) {
    for (int i = 0; i < READS_IN_A_POLL; i++) {
        if (!is_ours(c) || (c->stream.got < HG_FRAME_HEADER ? read_header(c) : read_body(c)) == 0) {
            return;
        }
        c->stream.heard_at = c->now;
    }
    hg_wake_at(c, c->now);
}

/* A device that has no ticket gets one with its next errand, unless it needs one in order to be woken. Over
 * TLS, only a ticket tells the date. */
static bool wants_ticket(hg_client *c) {
    bool wanted = hg_stream_is_open(c) || hg_posts_count(c) > 0;
    if (c->pass.ticket_size > 0) {
        wanted = c->datagrams.doubted || (c->link.date_lags && hg_stream_is_open(c)) ||
                 hg_is_date_due(c, c->pass.renew);
    }
    return wanted && hg_is_due(c, c->stream.ask_at);
}

static void ask_for_ticket(hg_client *c) {
    hg_stream *s = &c->stream;
    hg_frame frame;
    s->asked = true;
    s->asks = (uint8_t)hg_at_most(s->asks + 1U, 12);
    s->ask_at = hg_after(c, (HG_SECOND << s->asks));
    c->connection.deadline = hg_after(c, TICKET_WAIT_MS + 2 * hg_link_timeout(c));
    hg_encode_empty(&frame, HG_TYPE_ASK_TICKET);
    hg_stream_send(c, &frame);
}

static void tend_open(hg_client *c) {
    hg_stream *s = &c->stream;
    if (!s->asked && wants_ticket(c)) {
        ask_for_ticket(c);
    }
    if (hg_link_any(c, HG_WANTS_STREAM)) {
        s->keep_until = hg_after(c, KEEP_MS);
    }
    if (s->asked) {
        if (hg_is_due(c, c->connection.deadline) && hg_stream_is_open(c)) {
            hg_connection_fail(c, HG_ERR_UNREACHABLE);
        }
    } else if (!hg_link_any(c, HG_AWAITS_STREAM) && hg_is_due(c, s->keep_until)) {
        c->connection.failures = 0;
        hg_hang_up(c);
    }
}

void hg_stream_tend(hg_client *c) {
    hg_stream *s = &c->stream;
    if (c->connection.state == HG_TLS_CLOSED) {
        if ((hg_link_any(c, HG_WANTS_STREAM) || wants_ticket(c)) && hg_is_due(c, c->connection.dial_at)) {
            memset(s, 0, offsetof(hg_stream, asks));
            hg_dial(c, false);
        }
    } else if (hg_stream_is_open(c)) {
        tend_open(c);
    } else if (is_ours(c) && hg_is_due(c, c->connection.deadline)) {
        hg_connection_fail(c, HG_ERR_UNREACHABLE);
    }
}
