/* The edges' addresses, UDP, and TCP without TLS. */
#include "port.h"

#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum {
    SEGMENT = 1220, /* some mobile networks silently drop larger packets */
    LOOK_UP_EVERY_MS = 10000
};

static bool parse_edge(hg_posix_edge *edge, const char *text, size_t size) {
    size_t colon = size;
    while (colon > 0 && text[colon - 1] != ':') {
        colon--;
    }
    size_t port_size = size - colon, host_size = colon > 0 ? colon - 1 : 0;
    if (port_size == 0 || port_size >= sizeof edge->port || strspn(text + colon, "0123456789") < port_size) {
        return false;
    }
    memcpy(edge->port, text + colon, port_size);
    if (host_size > 2 && text[0] == '[' && text[host_size - 1] == ']') {
        text++;
        host_size -= 2;
    }
    long port = strtol(edge->port, NULL, 10);
    if (host_size == 0 || host_size >= sizeof edge->host || port < 1 || port > UINT16_MAX) {
        return false;
    }
    memcpy(edge->host, text, host_size);
    return true;
}

/* A name is looked up when it is first used, and again for each connection. If that fails its old address
 * stays. */
static const hg_posix_edge *locate(hg_posix *p, unsigned index, bool afresh) {
    hg_posix_edge *edge = &p->edges[index];
    uint64_t now = p->platform.now_ms(p);
    if ((afresh || edge->address_size == 0) && now - edge->looked_up_at >= LOOK_UP_EVERY_MS) {
        struct addrinfo hints = {.ai_socktype = SOCK_STREAM, .ai_flags = AI_NUMERICSERV}, *found = NULL;
        int code = getaddrinfo(edge->host, edge->port, &hints, &found);
        edge->looked_up_at = now;
        if (code != 0) {
            hg_posix_fail(p, edge->host, gai_strerror(code));
        } else {
            const struct addrinfo *chosen = found; /* a name's addresses take turns while they refuse */
            for (unsigned skip = edge->refusals; skip > 0; skip--) {
                chosen = chosen->ai_next != NULL ? chosen->ai_next : found;
            }
            memcpy(&edge->address, chosen->ai_addr, chosen->ai_addrlen);
            edge->address_size = chosen->ai_addrlen;
            freeaddrinfo(found);
        }
    }
    return edge->address_size > 0 ? edge : NULL;
}

static int open_socket(hg_posix *p, int family, int type) {
    int fd = socket(family, type, 0);
    if (fd < 0 || fcntl(fd, F_SETFL, O_NONBLOCK) != 0 || fcntl(fd, F_SETFD, FD_CLOEXEC) != 0) {
        hg_posix_fail(p, "opening a socket", strerror(errno));
    }
    return fd;
}

static void udp_send(void *context, unsigned index, hg_bytes datagram) {
    hg_posix *p = context;
    const hg_posix_edge *edge = locate(p, index, false);
    if (edge == NULL) {
        return;
    }
    int *fd = &p->udp[edge->address.ss_family == AF_INET6];
    if (*fd < 0) {
        *fd = open_socket(p, edge->address.ss_family, SOCK_DGRAM);
    }
    if (*fd >= 0 && sendto(*fd, datagram.data, datagram.size, 0, (const struct sockaddr *)&edge->address,
                           edge->address_size) < 0) {
        hg_posix_fail(p, edge->host, strerror(errno));
    }
}

static size_t udp_receive(void *context, uint8_t out[HG_MAX_DATAGRAM]) {
    const hg_posix *p = context;
    for (size_t i = 0; i < 2; i++) {
        ssize_t size = p->udp[i] >= 0 ? recv(p->udp[i], out, HG_MAX_DATAGRAM, 0) : -1;
        if (size > 0) {
            return (size_t)size;
        }
    }
    return 0;
}

bool hg_posix_dial(hg_posix *p, hg_posix_socket *s, unsigned index) {
    const hg_posix_edge *edge = locate(p, index, true);
    const int on = 1, segment = SEGMENT;
    s->fd = edge != NULL ? open_socket(p, edge->address.ss_family, SOCK_STREAM) : -1;
    if (s->fd < 0) {
        return false;
    }
    s->edge = index;
    s->connecting = true;
    (void)setsockopt(s->fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    (void)setsockopt(s->fd, IPPROTO_TCP, TCP_MAXSEG, &segment, sizeof segment);
    return connect(s->fd, (const struct sockaddr *)&edge->address, edge->address_size) == 0 ||
           errno == EINPROGRESS || hg_posix_fail(p, edge->host, strerror(errno));
}

int hg_posix_connected(hg_posix *p, hg_posix_socket *s) {
    struct pollfd fd = {.fd = s->fd, .events = POLLOUT};
    int error = 0;
    socklen_t size = sizeof error;
    if (!s->connecting) {
        return 1;
    }
    if (poll(&fd, 1, 0) <= 0) {
        return 0;
    }
    if (getsockopt(s->fd, SOL_SOCKET, SO_ERROR, &error, &size) != 0 || error != 0) {
        hg_posix_fail(p, p->edges[s->edge].host, strerror(error != 0 ? error : errno));
        return HG_IO_CLOSED;
    }
    s->connecting = false;
    return 1;
}

bool hg_posix_await_room(hg_posix *p, const hg_posix_socket *s) {
    struct pollfd fd = {.fd = s->fd, .events = POLLOUT};
    return poll(&fd, 1, HG_POSIX_WRITE_MS) != 0 ||
           hg_posix_fail(p, p->edges[s->edge].host, "it takes no more bytes");
}

void hg_posix_hang_up(hg_posix *p, hg_posix_socket *s) {
    if (s->connecting) {
        p->edges[s->edge].refusals++;
        p->edges[s->edge].looked_up_at = 0;
    }
    if (s->fd >= 0) {
        close(s->fd);
    }
    *s = (hg_posix_socket){.fd = -1};
}

static bool tcp_open(void *context, unsigned line, unsigned edge) {
    hg_posix *p = context;
    return hg_posix_dial(p, &p->lines[line], edge);
}

static int tcp_write(void *context, unsigned line, hg_bytes data) {
    hg_posix *p = context;
    int connected = hg_posix_connected(p, &p->lines[line]);
    if (connected <= 0) {
        return connected;
    }
    return send(p->lines[line].fd, data.data, data.size, MSG_NOSIGNAL) == (ssize_t)data.size ? (int)data.size
                                                                                             : HG_IO_CLOSED;
}

static int tcp_read(void *context, unsigned line, uint8_t *out, size_t size) {
    const hg_posix *p = context;
    ssize_t got = recv(p->lines[line].fd, out, size, 0);
    if (got > 0) {
        return (int)got;
    }
    return got < 0 && (errno == EAGAIN || errno == EINTR) ? 0 : HG_IO_CLOSED;
}

static void tcp_close(void *context, unsigned line) {
    hg_posix *p = context;
    hg_posix_hang_up(p, &p->lines[line]);
}

bool hg_posix_open_sockets(hg_posix *p, const char *edges) {
    p->udp[0] = p->udp[1] = p->secure.fd = -1;
    for (size_t i = 0; i < HG_LINES; i++) {
        p->lines[i].fd = -1;
    }
    p->platform.udp_send = udp_send;
    p->platform.udp_receive = udp_receive;
    p->platform.tcp_open = tcp_open;
    p->platform.tcp_write = tcp_write;
    p->platform.tcp_read = tcp_read;
    p->platform.tcp_close = tcp_close;
    for (const char *rest = edges;; rest++) {
        size_t size = strcspn(rest, ",");
        if (p->edge_count == HG_MAX_EDGES || !parse_edge(&p->edges[p->edge_count++], rest, size)) {
            return hg_posix_fail(p, edges, "the edges must be 1 to 32 of HOST:PORT, with commas between");
        }
        rest += size;
        if (*rest == '\0') {
            return true;
        }
    }
}

void hg_posix_close_sockets(hg_posix *p) {
    hg_posix_hang_up(p, &p->secure);
    for (size_t i = 0; i < HG_LINES; i++) {
        hg_posix_hang_up(p, &p->lines[i]);
    }
    for (size_t i = 0; i < 2; i++) {
        if (p->udp[i] >= 0) {
            close(p->udp[i]);
        }
    }
}
