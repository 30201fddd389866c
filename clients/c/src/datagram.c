/* Sealed datagrams, as docs/reference/datagrams.md lays them out, and the requests that replies may echo. */
#include "client.h"

#include <string.h>

enum {
    REQUEST = 0xd1,
    REPLY = 0xd2,
    HINT = 0xd3,
    STAMP = 6,                      /* a date and a mark */
    REPLY_CLEAR = 1 + HG_ECHO_SIZE, /* the additional data */
    REPLY_OVERHEAD = REPLY_CLEAR + HG_NONCE_SIZE + STAMP + 1 + HG_TAG_SIZE,
    RECALL_COUNT = 7, /* such a reply may have the date and mark of its request */
    PIECE_HEAD = HG_FRAME_HEADER + 12,
    ANSWERABLE_MS = 30000,
    DATAGRAMS_IN_A_POLL = 32
};

bool hg_has_ticket(const hg_client *c) {
    return c->pass.ticket_size > 0 && hg_date(c) < c->pass.end;
}

void hg_drop_ticket(hg_client *c) {
    c->pass.ticket_size = 0;
    memset(c->pass.keys, 0, sizeof c->pass.keys);
    memset(&c->datagrams, 0, sizeof c->datagrams);
    hg_posts_restart(c);
}

static size_t request_overhead(const hg_client *c) {
    return 3U + c->pass.ticket_size + HG_NONCE_SIZE + STAMP + HG_TAG_SIZE;
}

void hg_datagram_pad(const hg_client *c, hg_frame *frame) {
    size_t least = HG_MAX_DATAGRAM / 3, overhead = request_overhead(c);
    hg_pad_frame(frame, least > overhead ? least - overhead : 0);
}

/* Begins a request in the client's packet. Its frame is to be appended. */
static hg_output begin_request(hg_client *c, uint8_t edge, hg_sent *sent) {
    uint8_t id[HG_NONCE_SIZE];
    hg_random(c, id, sizeof id);
    *sent = (hg_sent){.live = true, .at = (uint32_t)c->now, .edge = edge};
    memcpy(sent->echo, id, HG_ECHO_SIZE);

    hg_output out = hg_output_to(c->packet + HG_LINE_PREFIX, HG_MAX_DATAGRAM - HG_TAG_SIZE);
    hg_put_u8(&out, REQUEST);
    hg_put_u16(&out, c->pass.ticket_size);
    hg_put_from(&out, c->pass.ticket, c->pass.ticket_size);
    hg_put_from(&out, id, sizeof id);
    hg_put_u32(&out, hg_date(c));
    hg_put_u16(&out, c->datagrams.marks[edge]);
    return out;
}

static hg_bytes seal_request(hg_client *c, const hg_output *out) {
    const hg_platform *platform = c->config.platform;
    size_t clear = 3U + c->pass.ticket_size;
    uint8_t *id = out->data + clear;
    platform->gcm_seal(platform->context, c->pass.keys, id, hg_bytes_of(out->data, clear), id + HG_NONCE_SIZE,
                       out->size - clear - HG_NONCE_SIZE);
    return hg_bytes_of(out->data, out->size + HG_TAG_SIZE);
}

hg_bytes hg_datagram_seal(hg_client *c, const hg_frame *frame, uint8_t edge, hg_sent *sent) {
    hg_output out = begin_request(c, edge, sent);
    hg_put_frame(&out, frame, 0, hg_frame_size(frame));
    return seal_request(c, &out);
}

unsigned hg_datagram_send(hg_client *c, const hg_frame *frame, uint8_t edge, unsigned errand) {
    const hg_platform *platform = c->config.platform;
    size_t size = hg_frame_size(frame), room = HG_MAX_DATAGRAM - request_overhead(c);
    size_t count = size <= room ? 1 : (size - 1) / (room - PIECE_HEAD) + 1;
    uint8_t id[8];
    if (count > 1) {
        hg_random(c, id, sizeof id);
    }
    for (size_t index = 0; index < count; index++) {
        hg_sent *sent = &c->datagrams.sent[c->datagrams.next];
        c->datagrams.next = (uint8_t)((c->datagrams.next + 1) % HG_SENT);
        hg_output out = begin_request(c, edge, sent);
        sent->errand = errand & 3;
        sent->serial = errand < HG_ERRANDS ? c->link.errands[errand].serial : 0;
        size_t from = size * index / count, part = size * (index + 1) / count - from;
        if (count > 1) {
            hg_put_u32(&out, PIECE_HEAD - 4 + part);
            hg_put_u8(&out, HG_WIRE_VERSION);
            hg_put_u8(&out, HG_TYPE_PIECE);
            hg_put_from(&out, id, sizeof id);
            hg_put_u16(&out, size);
            hg_put_u8(&out, index);
            hg_put_u8(&out, count);
        }
        hg_put_frame(&out, frame, from, part);
        platform->udp_send(platform->context, edge, seal_request(c, &out));
    }
    return (unsigned)count;
}

static bool is_echoed(const hg_sent *sent, const uint8_t *echo) {
    return sent->live && memcmp(sent->echo, echo, HG_ECHO_SIZE) == 0;
}

/* A registration to be woken may be answered at any time, and any other request only for a while. */
static hg_sent *find_request(hg_client *c, const uint8_t *echo, hg_post **post) {
    for (hg_post *p = c->posts; p < c->posts + HG_LINES; p++) {
        if (is_echoed(&p->sent, echo)) {
            *post = p;
            return &p->sent;
        }
    }
    for (hg_sent *sent = c->datagrams.sent; sent < c->datagrams.sent + HG_SENT; sent++) {
        if (is_echoed(sent, echo) && (uint32_t)c->now - sent->at <= ANSWERABLE_MS) {
            return sent;
        }
    }
    return NULL;
}

static bool open_hint(hg_client *c, hg_sent *sent, hg_reply *reply) {
    if (sent->hinted) {
        return false;
    }
    sent->hinted = true;
    reply->kind = HG_REPLY_HINT;
    /* An edge may not have the key of a new ticket yet. */
    if (c->now >= c->datagrams.young_to && !c->datagrams.doubted) {
        c->datagrams.doubted = true;
        c->connection.dial_at = 0; /* any outage is over */
    }
    return true;
}

static bool open_reply(hg_client *c, hg_sent *sent, uint8_t *datagram, size_t size, hg_reply *reply) {
    const hg_platform *platform = c->config.platform;
    uint8_t *text = datagram + REPLY_CLEAR + HG_NONCE_SIZE;
    size_t text_size = size - REPLY_CLEAR - HG_NONCE_SIZE - HG_TAG_SIZE;
    if (!platform->gcm_open(platform->context, c->pass.keys + HG_KEY_SIZE, datagram + REPLY_CLEAR,
                            hg_bytes_of(datagram, REPLY_CLEAR), text, text_size)) {
        return false;
    }
    hg_input in = hg_input_of(hg_bytes_of(text, text_size));
    uint32_t date = hg_take_u32(&in);
    uint16_t mark = hg_take_u16(&in);
    uint8_t count = hg_take_u8(&in);
    if (count > RECALL_COUNT || (sent->replies >> count & 1)) {
        return false;
    }
    sent->replies |= (uint8_t)(1U << count);
    if (count == RECALL_COUNT) {
        c->datagrams.marks[sent->edge] = 0;
    } else if ((uint32_t)c->now - sent->at <= ANSWERABLE_MS) {
        c->datagrams.marks[sent->edge] = mark;
        hg_set_date(c, date);
    }
    reply->kind = in.rest.size == 0 ? HG_REPLY_AGAIN : HG_REPLY_FRAME;
    return in.rest.size == 0 || hg_decode_frame(in.rest, &reply->type, &reply->body);
}

void hg_datagram_take(hg_client *c, uint8_t *datagram, size_t size) {
    hg_post *post = NULL;
    hg_sent *sent = size >= REPLY_CLEAR ? find_request(c, datagram + 1, &post) : NULL;
    if (sent == NULL) {
        return;
    }
    hg_reply reply = {.to = sent, .first = sent->replies == 0 && !sent->hinted};
    bool opened = datagram[0] == HINT ? size == REPLY_CLEAR && open_hint(c, sent, &reply)
                                      : datagram[0] == REPLY && size >= REPLY_OVERHEAD &&
                                            open_reply(c, sent, datagram, size, &reply);
    if (!opened) {
        return;
    }
    /* A ticket leaves out prefixes that do not fit it. It may then not read, and is still good for writing.
     */
    bool reads = post != NULL || sent->errand != HG_ERRAND_WRITE;
    if (reply.type == HG_TYPE_ERROR &&
        !(reads && reply.body.size > 0 && reply.body.data[0] == HG_ERROR_ROLE)) {
        hg_drop_ticket(c); /* TLS will show whether the certificate itself is refused */
        return;
    }
    if (reply.kind == HG_REPLY_FRAME) {
        c->stream.asks = 0; /* the ticket works */
    }
    if (post != NULL) {
        hg_post_take_reply(c, post, &reply);
    } else {
        hg_link_take_reply(c, &reply);
    }
}

void hg_datagram_receive(hg_client *c) {
    const hg_platform *platform = c->config.platform;
    for (int i = 0; i < DATAGRAMS_IN_A_POLL; i++) {
        size_t size = platform->udp_receive(platform->context, c->packet);
        if (size == 0) {
            return;
        }
        hg_datagram_take(c, c->packet, (size_t)hg_min(size, HG_MAX_DATAGRAM));
    }
    hg_wake_at(c, c->now); /* a flood must not keep the caller from its other work */
}
