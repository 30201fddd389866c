/* Datagrams that are lost, doubled and reordered, and connections that break. */
#include "world.h"

#include <string.h>

enum {
    IN_FLIGHT = 256,
    ONE_WAY_MS = 40
};

typedef struct {
    bool to_device, arrived;
    route route;
    uint64_t at;
    size_t size, taken;
    uint8_t bytes[HG_MAX_DATAGRAM + 8];
} packet;

typedef struct {
    bool open;
    unsigned edge, number;
    uint64_t last_at[2];
} connection;

static packet packets[IN_FLIGHT];
static size_t packet_count;
static connection connections[1 + HG_LINES];
static unsigned boots, dialled;

static connection *connection_of(int way) {
    return &connections[way + 1];
}

void reset_network(void) {
    packet_count = boots = dialled = 0;
}

static void launch(route r, bool to_device, uint64_t at, hg_bytes bytes) {
    if (packet_count == IN_FLIGHT) { /* a stream cannot lose bytes, so it breaks */
        if (r.way != UDP) {
            connection_of(r.way)->number = 0;
        }
        return;
    }
    packet *p = &packets[packet_count++];
    p->to_device = to_device;
    p->arrived = false;
    p->route = r;
    p->at = at;
    p->taken = 0;
    p->size = bytes.size;
    memcpy(p->bytes, bytes.data, bytes.size);
}

static void carry(route r, bool to_device, hg_bytes bytes) {
    if (r.way == UDP) {
        for (int copies = w.faults.udp_blocked || chance(w.faults.loss) ? 0 : 1 + chance(w.faults.duplicate);
             copies > 0; copies--) {
            launch(r, to_device, w.now + ONE_WAY_MS + (chance(w.faults.late) ? draw(40000) : 0), bytes);
        }
        return;
    }
    connection *c = connection_of(r.way);
    for (hg_input in = hg_input_of(bytes); in.rest.size > 0 && c->number == r.connection;) {
        c->last_at[to_device] =
            hg_max(c->last_at[to_device], w.now + ONE_WAY_MS + (chance(w.faults.late) ? draw(4000) : 0));
        c->last_at[to_device] += to_device ? w.faults.stream_gap_ms : 0;
        w.stream_packets += to_device;
        launch(r, to_device, c->last_at[to_device],
               hg_take(&in, (size_t)hg_min(in.rest.size, sizeof packets[0].bytes)));
    }
}

void send_to_device(route to, hg_bytes bytes) {
    carry(to, true, bytes);
}

static void forget(packet *p) {
    memmove(p, p + 1, (size_t)(packets + --packet_count - p) * sizeof *p);
}

static bool is_for_device(const packet *p) {
    return p->route.way == UDP ? p->route.connection == boots
                               : connection_of(p->route.way)->open &&
                                     connection_of(p->route.way)->number == p->route.connection;
}

void wait_until(uint64_t time) {
    for (;;) {
        uint64_t until = hg_min(time, edge_wake_listeners());
        packet *next = NULL;
        for (packet *p = packets; p < packets + packet_count; p++) {
            next = !p->arrived && p->at <= until && (next == NULL || p->at < next->at) ? p : next;
        }
        w.now = hg_max(w.now, next != NULL ? next->at : until);
        if (next == NULL && until == time) {
            return;
        }
        if (next == NULL) {
            continue;
        }
        if (next->to_device && is_for_device(next)) {
            next->arrived = true;
            return;
        }
        packet taken = *next;
        forget(next);
        if (!taken.to_device) {
            edge_receive(taken.route, hg_bytes_of(taken.bytes, taken.size));
        }
    }
}

static size_t receive(int way, uint8_t *out, size_t size) {
    for (packet *p = packets; p < packets + packet_count;) {
        if (p->arrived && !is_for_device(p)) {
            forget(p);
        } else if (p->arrived && p->route.way == way) {
            size = (size_t)hg_min(size, p->size - p->taken);
            memcpy(out, p->bytes + p->taken, size);
            if ((p->taken += size) == p->size || way == UDP) {
                forget(p);
            }
            return size;
        } else {
            p++;
        }
    }
    return 0;
}

static void transmit(route r, hg_bytes bytes) {
    CHECK(r.edge < EDGES && bytes.size <= sizeof packets[0].bytes);
    w.trace = mix(w.trace + r.edge, bytes);
    carry(r, false, bytes);
    if (chance(w.faults.power_cut)) {
        longjmp(w.power_cut, 1);
    }
}

static void udp_send(void *context, unsigned edge, hg_bytes datagram) {
    (void)context;
    CHECK(datagram.size <= HG_MAX_DATAGRAM);
    w.requests++;
    transmit((route){UDP, edge, boots}, datagram);
}

static size_t udp_receive(void *context, uint8_t out[HG_MAX_DATAGRAM]) {
    (void)context;
    return receive(UDP, out, HG_MAX_DATAGRAM);
}

static route dial(int way, unsigned edge) {
    CHECK(!connection_of(way)->open);
    *connection_of(way) = (connection){true, edge, ++dialled, {0, w.now + 5 * (uint64_t)ONE_WAY_MS}};
    return (route){way, edge, dialled};
}

static int read_from(int way, uint8_t *out, size_t size) {
    connection *c = connection_of(way);
    CHECK(c->open && size > 0);
    if (c->number == 0 || chance(w.faults.broken_stream)) {
        return HG_IO_CLOSED;
    }
    return (int)receive(way, out, chance(w.faults.loss) ? 1 + (size_t)draw(size) : size);
}

static int write_to(int way, hg_bytes data) {
    connection *c = connection_of(way);
    CHECK(c->open);
    if (c->number == 0 || chance(w.faults.broken_stream)) {
        return HG_IO_CLOSED;
    }
    transmit((route){way, c->edge, c->number}, data);
    return (int)data.size;
}

static void hang_up(int way) {
    CHECK(connection_of(way)->open);
    connection_of(way)->open = false;
}

static int tls_open(void *context, unsigned edge, const char *const *protocols) {
    route r = dial(TLS, edge);
    (void)context;
    w.dials++;
    if (!w.faults.down[edge]) {
        edge_accept(r, strcmp(protocols[0], "harrowgate-renewal") == 0);
    }
    return chance(w.faults.broken_stream) ? -1 - (int)draw(3) : 0;
}

static int tls_read(void *context, uint8_t *out, size_t size) {
    (void)context;
    return read_from(TLS, out, size);
}

/* The handshake is over at once, unless the edge is down. */
static hg_bytes tls_peer(void *context) {
    (void)context;
    CHECK(connection_of(TLS)->open);
    return w.faults.down[connection_of(TLS)->edge] ? hg_bytes_of(NULL, 0) : edge_certificate();
}

static bool tls_write(void *context, hg_bytes data) {
    (void)context;
    return write_to(TLS, data) > 0;
}

static bool tls_export(void *context, const char *label, uint8_t *out, size_t size) {
    (void)context;
    (void)label;
    edge_export(connection_of(TLS)->number, out, size);
    return !w.faults.no_exporter;
}

static void tls_close(void *context) {
    (void)context;
    hang_up(TLS);
}

static bool tcp_open(void *context, unsigned line, unsigned edge) {
    (void)context;
    dial((int)line, edge);
    return !chance(w.faults.broken_stream);
}

static int tcp_write(void *context, unsigned line, hg_bytes data) {
    (void)context;
    return w.faults.down[connection_of((int)line)->edge] ? 0 : write_to((int)line, data);
}

static int tcp_read(void *context, unsigned line, uint8_t *out, size_t size) {
    (void)context;
    return read_from((int)line, out, size);
}

static void tcp_close(void *context, unsigned line) {
    (void)context;
    hang_up((int)line);
}

void break_connections(unsigned edge) {
    for (connection *c = connections; c < connections + 1 + HG_LINES; c++) {
        c->number = c->edge == edge ? 0 : c->number;
    }
}

void add_network(hg_platform *platform) {
    boots++;
    memset(connections, 0, sizeof connections);
    platform->udp_send = udp_send;
    platform->udp_receive = udp_receive;
    platform->tls_open = tls_open;
    platform->tls_read = tls_read;
    platform->tls_peer = tls_peer;
    platform->tls_write = tls_write;
    platform->tls_export = tls_export;
    platform->tls_close = tls_close;
    platform->tcp_open = tcp_open;
    platform->tcp_write = tcp_write;
    platform->tcp_read = tcp_read;
    platform->tcp_close = tcp_close;
}
