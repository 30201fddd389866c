/* Edges as docs/reference describes them: tickets, seals, pieces, frames over TLS, wake-ups and renewal. */
#include "../src/text.h"
#include "world.h"

#include <string.h>

enum {
    TICKET_SECONDS = 4 * 86400,
    TICKET_SIZE = 150
};

/* A request, as far as its replies need it. */
typedef struct {
    route from;
    uint8_t keys[2 * HG_KEY_SIZE], echo[HG_ECHO_SIZE], replies;
} request;

typedef struct {
    request request;
    uint64_t after, view, until, since, wake_at;
    bool leads;
} listener;

typedef struct {
    uint64_t id;
    unsigned have; /* a bit for each piece */
    uint8_t bytes[HG_MAX_IN_PIECES];
} assembly;

static uint16_t marks[EDGES];
static listener listeners[EDGES][HG_LINES];
static assembly assemblies[EDGES];
static struct {
    unsigned connection;
    uint8_t cluster;
    bool for_renewal;
    size_t size;
    uint8_t bytes[LARGEST_FRAME];
} stream;

static uint32_t date(void) {
    return FIRST_DATE + (uint32_t)(w.now / HG_SECOND);
}

void edge_restart(unsigned edge) {
    marks[edge]++;
    memset(listeners[edge], 0, sizeof listeners[edge]);
    assemblies[edge].have = 0;
    break_connections(edge);
}

void reset_edges(void) {
    stream.connection = 0;
    for (unsigned edge = 0; edge < EDGES; edge++) {
        marks[edge] = (uint16_t)(edge * 10000);
        edge_restart(edge);
    }
}

void edge_export(unsigned connection, uint8_t *out, size_t size) {
    for (size_t i = 0; i < size; i++) {
        out[i] = (uint8_t)hg_extend_digest(connection, i);
    }
}

static size_t spoil(uint8_t *bytes, size_t size, size_t capacity) {
    while (size > 0 && chance(w.faults.hostile)) {
        size_t at = (size_t)draw(size);
        bytes[at] = (uint8_t)(draw(2) ? draw(256) : bytes[at] ^ 1U << draw(8));
        if (draw(8) == 0) {
            size_t longer = (size_t)hg_min(size + 32, capacity);
            memset(bytes + size, (int)draw(256), longer - size);
            size = (size_t)draw(longer + 1);
        }
    }
    return size;
}

hg_bytes edge_certificate(void) {
    static uint8_t der[512];
    const char *uri = "harrowgate://c1/v1/edge?issued=5&replaces=c0#revoked=7-9";
    return hg_bytes_of(
        der,
        spoil(der, make_certificate(der, "edge-1", uri, w.faults.edges_end_soon ? 0 : 120).size, sizeof der));
}

static void send_datagram(route to, uint8_t *datagram, size_t size) {
    uint8_t length[2];
    size = chance(w.faults.hostile / 8) ? spoil(datagram, size, HG_MAX_DATAGRAM) : size;
    if (to.way != UDP) {
        hg_set_number(length, sizeof length, size);
        send_to_device(to, hg_bytes_of(length, spoil(length, sizeof length, sizeof length)));
    }
    send_to_device(to, hg_bytes_of(datagram, size));
}

/* A type of 0 is a reply without a frame. */
static void reply(request *r, uint8_t type, hg_bytes body) {
    static uint8_t bytes[LARGEST_FRAME];
    hg_output out = hg_output_to(bytes, r->from.way == TLS ? sizeof bytes : HG_MAX_DATAGRAM - HG_TAG_SIZE);
    if (r->from.way != TLS) {
        hg_put_number(&out, 1, 0xd2);
        hg_put(&out, hg_bytes_of(r->echo, HG_ECHO_SIZE));
        hg_put_number(&out, 8, draw(UINT64_MAX));
        hg_put_number(&out, 4, 0);
        hg_put_number(&out, 4, date());
        hg_put_number(&out, 2, marks[r->from.edge]);
        hg_put_number(&out, 1, r->replies++);
    }
    size_t frame = out.size;
    if (type != 0) {
        hg_put_number(&out, 4, 0);
        hg_put_number(&out, 1, HG_WIRE_VERSION);
        hg_put_number(&out, 1, chance(w.faults.hostile / 8) ? draw(54) : type);
        hg_put(&out, body);
        CHECK(!out.overrun);
        size_t head = frame + HG_FRAME_HEADER;
        out.size = head + spoil(bytes + head, body.size, out.capacity - head);
        hg_set_number(bytes + frame, 4, out.size - frame - 4);
    }
    out.size = chance(w.faults.hostile / 8)
                   ? 21 + spoil(bytes + 21, (size_t)hg_max(out.size, 21) - 21, out.capacity - 21)
                   : out.size;
    if (r->from.way == TLS) {
        send_to_device(r->from, hg_written(&out));
    } else {
        toy_seal(NULL, r->keys + HG_KEY_SIZE, bytes + 9, hg_bytes_of(bytes, 9), bytes + 21, out.size - 21);
        send_datagram(r->from, bytes, out.size + HG_TAG_SIZE);
    }
}

/* One edge is of an older version. */
static bool is_short(unsigned edge) {
    return edge != 0;
}

static void tell_news(request *r, bool registered) {
    uint8_t news[10] = {HG_RESULT_OK, (uint8_t)(registered | is_short(r->from.edge) << 3)};
    hg_set_number(news + 2, 8, cluster_newest_command());
    reply(r, HG_TYPE_NEWS, hg_bytes_of(news, sizeof news));
}

static bool bring_command(listener *l) {
    static uint8_t body[LARGEST_FRAME];
    hg_output out = hg_output_to(body, sizeof body);
    hg_frame fetch;
    hg_encode_fetch(&fetch, 0, &(hg_place){l->after, l->view, 0}, hg_text(""));
    cluster_fetch(hg_input_of(hg_bytes_of(fetch.bytes + HG_FRAME_HEADER, fetch.head.size - HG_FRAME_HEADER)),
                  &out, w.now - l->since);
    bool brought = body[8] == HG_RESULT_OK && out.size < 600;
    if (brought) {
        reply(&l->request, HG_TYPE_DELIVERY, hg_written(&out));
    }
    return brought;
}

uint64_t edge_wake_listeners(void) {
    uint64_t next = HG_NEVER;
    for (unsigned i = 0; i < EDGES * HG_LINES; i++) {
        listener *l = &listeners[i / HG_LINES][i % HG_LINES];
        if (w.now >= l->until || cluster_newest_command() <= l->after || w.faults.down[i / HG_LINES]) {
            l->wake_at = 0;
        } else if (l->wake_at == 0 && l->leads) {
            l->wake_at = w.now + (bring_command(l) ? HG_SECOND : 1);
        } else if (l->wake_at == 0) {
            l->wake_at = w.now + (is_short(i / HG_LINES) ? 150 : 1);
        } else if (w.now >= l->wake_at) {
            l->until = l->wake_at = 0;
            tell_news(&l->request, false);
        }
        next = l->wake_at != 0 ? hg_min(next, l->wake_at) : next;
    }
    return next;
}

static void take_listen(request *r, uint8_t type, hg_input in) {
    listener *l = &listeners[r->from.edge][hg_take_u32(&in) % HG_LINES];
    CHECK(type == HG_TYPE_LISTEN || is_short(r->from.edge) || w.faults.hostile > 0);
    if (type == HG_TYPE_HAVE) {
        uint64_t after = hg_take_u64(&in);
        l->after = l->leads ? l->after : hg_max(l->after, after);
        return;
    }
    *l = (listener){.after = hg_take_u64(&in), .since = w.now, .leads = type == HG_TYPE_AWAIT};
    l->until = w.now + hg_take_u16(&in) * (uint64_t)HG_SECOND;
    l->until = cluster_newest_command() <= l->after ? l->until : 0;
    hg_take(&in, hg_take_u8(&in) + 1U);
    l->view = hg_take_u64(&in);
    tell_news(r, l->until != 0);
    l->request = *r;
}

static void give_ticket(const request *r, hg_output *out) {
    hg_put_number(out, 4, date());
    hg_put_number(out, 4, date() + TICKET_SECONDS);
    hg_put_number(out, 2, marks[r->from.edge]);
    memset(out->data + out->size, 't', TICKET_SIZE);
    hg_put_number(out, 1, cluster.id);
    hg_put_number(out, 4, r->from.connection);
    hg_put_number(out, 4, date() + TICKET_SECONDS);
    out->size += TICKET_SIZE - 9;
}

/* Returns the whole frame, if this piece completes it. */
static hg_bytes take_piece(assembly *a, hg_input in) {
    uint64_t id = hg_take_u64(&in);
    size_t size = hg_take_u16(&in), index = hg_take_u8(&in), count = hg_take_u8(&in);
    CHECK(count >= 2 && count <= 16 && index < count && size <= sizeof a->bytes);
    CHECK(in.rest.size == size * (index + 1) / count - size * index / count);
    a->have = (a->id == id ? a->have : 0) | 1U << index;
    a->id = id;
    memcpy(a->bytes + size * index / count, in.rest.data, in.rest.size);
    return hg_bytes_of(a->bytes, a->have == (1U << count) - 1 ? size : 0);
}

static void serve(request *r, hg_bytes frame) {
    static uint8_t body[LARGEST_FRAME - HG_FRAME_HEADER];
    hg_output out = hg_output_to(body, sizeof body);
    hg_input in = {{NULL, 0}, false};
    uint8_t type = 0;
    bool sealed = r->from.way != TLS;
    CHECK(hg_decode_frame(frame, &type, &in.rest));
    if (type == HG_TYPE_PIECE) {
        frame = take_piece(&assemblies[r->from.edge], in);
        if (frame.size == 0) {
            return;
        }
        CHECK(hg_decode_frame(frame, &type, &in.rest));
    }
    bool listens = type == HG_TYPE_LISTEN || type == HG_TYPE_AWAIT || type == HG_TYPE_HAVE;
    bool reads = listens || type == HG_TYPE_POSITION || type == HG_TYPE_COLLECT || type == HG_TYPE_FETCH;
    if (reads && (w.faults.may_not_read || (sealed && w.faults.tickets_lack_prefixes))) {
        reply(r, HG_TYPE_ERROR, hg_text("\4"));
        stream.connection = sealed ? stream.connection : 0;
        return;
    }
    bool put_off = w.faults.reads_put_off;
    if (w.faults.cut_off[r->from.edge] && type == HG_TYPE_SUBMIT) {
        return;
    }
    w.faults.reads_put_off = put_off || w.faults.cut_off[r->from.edge];
    if (sealed && !listens && chance(w.faults.refusal)) {
        type = draw(2) ? HG_TYPE_CUT_OFF : type;
        reply(r, type == HG_TYPE_CUT_OFF ? type : HG_TYPE_HELD, hg_written(&out));
    }
    if (type == HG_TYPE_SUBMIT) {
        cluster_submit(in, &out, sealed);
        reply(r, HG_TYPE_ANSWER, hg_written(&out));
    } else if (type == HG_TYPE_POSITION) {
        cluster_position(in, &out);
        reply(r, HG_TYPE_POSITIONED, hg_written(&out));
    } else if (type == (sealed ? HG_TYPE_COLLECT : HG_TYPE_FETCH)) {
        cluster_fetch(sealed ? hg_input_of(hg_take(&in, hg_take_u16(&in))) : in, &out, 0);
        out.size = sealed && out.size > 1100 ? 0 : out.size;
        reply(r, out.size > 0 ? HG_TYPE_DELIVERY : HG_TYPE_TOO_LARGE, hg_written(&out));
    } else if (listens && sealed) {
        take_listen(r, type, in);
    } else if (type == HG_TYPE_ASK_TICKET && !sealed) {
        give_ticket(r, &out);
        reply(r, HG_TYPE_TICKET, hg_written(&out));
    } else if (type == HG_TYPE_PING) {
        reply(r, HG_TYPE_PONG, in.rest);
    } else {
        CHECK(type == HG_TYPE_CUT_OFF);
    }
    w.faults.reads_put_off = put_off;
}

static void take_datagram(route from, hg_bytes datagram) {
    request r = {.from = from};
    hg_input in = hg_input_of(datagram);
    CHECK(hg_take_u8(&in) == 0xd1);
    hg_input ticket = hg_input_of(hg_take(&in, hg_take_u16(&in)));
    hg_bytes clear = {datagram.data, datagram.size - in.rest.size}, id = hg_take(&in, HG_NONCE_SIZE);
    CHECK(in.rest.size > HG_TAG_SIZE);
    memcpy(r.echo, id.data, HG_ECHO_SIZE);
    bool ours = hg_take_u8(&ticket) == cluster.id;
    edge_export(hg_take_u32(&ticket), r.keys, sizeof r.keys);
    if (!ours || date() >= hg_take_u32(&ticket)) {
        uint8_t hint[HG_MAX_DATAGRAM] = {0xd3};
        memcpy(hint + 1, r.echo, HG_ECHO_SIZE);
        send_datagram(from, hint, 1 + HG_ECHO_SIZE);
        return;
    }
    in.rest.size -= HG_TAG_SIZE;
    if (!toy_open(NULL, r.keys, id.data, clear, (uint8_t *)in.rest.data, in.rest.size)) {
        CHECK(w.faults.hostile > 0);
        return;
    }
    uint32_t dated = hg_take_u32(&in);
    uint16_t mark = hg_take_u16(&in);
    if (dated < date() - 30 || dated > date() + 10 || (mark != 0 && mark != marks[from.edge])) {
        reply(&r, 0, hg_bytes_of(NULL, 0));
    } else {
        serve(&r, in.rest);
    }
}

static void renew(route to, hg_bytes ask) {
    uint8_t text[2048], der[512];
    hg_output out = hg_output_to(text, sizeof text);
    char head[64];
    (void)snprintf(head, sizeof head, "{\"date_ms\":%lu000,\"certificates\":\"", (unsigned long)date());
    hg_put(&out, hg_text(head));
    for (int i = 0; i < 2 && hg_contains(ask, "request"); i++) {
        hg_put(&out, hg_text("-----BEGIN CERTIFICATE-----\\n"));
        hg_put_base64(&out, i == 0 ? own_certificate(der, w.renewals + 1) : credential.certificates[1]);
        hg_put(&out, hg_text("\\n-----END CERTIFICATE-----\\n"));
    }
    hg_put(&out, hg_text(chance(w.faults.refusal) ? "\",\"error\":\"no signer\"}\n" : "\"}\n"));
    send_to_device(to, hg_bytes_of(text, spoil(text, out.size, sizeof text)));
}

void edge_accept(route from, bool for_renewal) {
    uint8_t greeting[37] = {cluster.id};
    stream.connection = from.connection;
    stream.cluster = cluster.id;
    stream.for_renewal = for_renewal;
    stream.size = 0;
    hg_set_number(greeting + 16, 8, cluster.commit);
    hg_set_number(greeting + 29, 8, w.now - cluster.history_began);
    if (!for_renewal) {
        reply(&(request){.from = from}, HG_TYPE_GREETING, hg_bytes_of(greeting, sizeof greeting));
    }
}

static void take_stream(route from, hg_bytes bytes) {
    if (from.connection != stream.connection || stream.cluster != cluster.id) {
        return;
    }
    if (stream.for_renewal) {
        if (!w.faults.signer_frozen) {
            renew(from, bytes);
        }
        return;
    }
    CHECK(stream.size + bytes.size <= sizeof stream.bytes);
    memcpy(stream.bytes + stream.size, bytes.data, bytes.size);
    stream.size += bytes.size;
    if (stream.size >= 4 + hg_number_at(stream.bytes, 4)) { /* the device begins a write for each frame */
        serve(&(request){.from = from}, hg_bytes_of(stream.bytes, stream.size));
        stream.size = 0;
    }
}

void edge_receive(route from, hg_bytes bytes) {
    hg_input in = hg_input_of(bytes);
    if (w.faults.down[from.edge]) { /* a stream that has lost bytes stays silent */
        stream.connection = from.way == TLS && from.connection == stream.connection ? 0 : stream.connection;
    } else if (from.way == TLS) {
        take_stream(from, bytes);
    } else if (from.way == UDP) {
        take_datagram(from, bytes);
    } else if (bytes.size == 2) {
        send_to_device(from, bytes);
    } else {
        hg_take(&in, bytes.size == 3 + hg_number_at(bytes.data + 1, 2) && bytes.data[0] == 0xd4);
        take_datagram(from, hg_take(&in, hg_take_u16(&in)));
    }
}
