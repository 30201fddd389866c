/* Plays a meter's month against a real cluster, and prints what it has cost: a reading of 190 bytes every 15
 * minutes, and a command every day. It needs Linux, for its count of TCP's segments.
 *
 *     month FOLDER EDGES writes|udp|tcp     FOLDER has meter.pem and control.pem
 *
 * Whenever the meter is idle, its timer jumps to the next thing that is due. The cluster's date cannot jump,
 * so the meter's dates are moved back by as much. Bytes are counted with IPv6, UDP and TCP headers. */
#include "../port/posix/port.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum {
    DAYS = 30,
    READINGS_A_DAY = 96,
    READING_EVERY_MS = 15 * 60 * 1000,
    SECTOR = 4096,
    UDP_HEADERS = 40 + 8,
    TCP_HEADERS = 40 + 32 /* with timestamps */
};

typedef struct {
    hg_posix *posix;
    hg_client client;
    uint8_t write_buffer[HG_WRITE_BUFFER(256)], command_buffer[HG_COMMAND_BUFFER(256)];
} device;

static device meter, control;
static hg_platform real, counted;
static uint64_t jumped_ms, bytes, datagrams, handshakes, erases, commands;

static void require(bool holds, const char *what) {
    if (!holds) {
        (void)fprintf(stderr, "month: %s\n", what);
        exit(1);
    }
}

static uint64_t now_ms(void *context) {
    return real.now_ms(context) + jumped_ms;
}

static void count_datagram(size_t size) {
    bytes += size > 0 ? UDP_HEADERS + size : 0;
    datagrams += size > 0;
}

static void udp_send(void *context, unsigned edge, hg_bytes datagram) {
    count_datagram(datagram.size);
    real.udp_send(context, edge, datagram);
}

static size_t udp_receive(void *context, uint8_t out[HG_MAX_DATAGRAM]) {
    size_t size = real.udp_receive(context, out);
    count_datagram(size);
    return size;
}

static void count_connection(const hg_posix_socket *s) {
    struct tcp_info info = {0};
    socklen_t size = sizeof info;
    require(getsockopt(s->fd, IPPROTO_TCP, TCP_INFO, &info, &size) == 0, "a connection cannot be counted");
    uint64_t segments = (uint64_t)info.tcpi_segs_in + info.tcpi_segs_out + 4; /* closing takes four more */
    bytes += info.tcpi_bytes_sent + info.tcpi_bytes_received + segments * TCP_HEADERS;
}

static void tls_close(void *context) {
    handshakes++;
    count_connection(&meter.posix->secure);
    real.tls_close(context);
}

static void tcp_close(void *context, unsigned line) {
    count_connection(&meter.posix->lines[line]);
    real.tcp_close(context, line);
}

static bool flash_erase(void *context, uint32_t sector) {
    erases++;
    return real.flash_erase(context, sector);
}

static hg_config open_port(device *d, const char *folder, const char *name, const char *edges) {
    char credential[4096], state[4096], error[400];
    (void)snprintf(credential, sizeof credential, "%s/%s.pem", folder, name);
    (void)snprintf(state, sizeof state, "%s/%s.state", folder, name);
    d->posix =
        hg_posix_open(&(hg_posix_options){strdup(credential), edges, state, SECTOR}, error, sizeof error);
    require(d->posix != NULL, error);
    d->posix->platform.flash_sync = NULL; /* no power is cut here */
    return (hg_config){.platform = hg_posix_platform(d->posix),
                       .edge_count = hg_posix_edge_count(d->posix),
                       .write_buffer = d->write_buffer,
                       .write_buffer_size = sizeof d->write_buffer,
                       .command_buffer = d->command_buffer,
                       .command_buffer_size = sizeof d->command_buffer};
}

/* Runs a device until it is idle and has heard so many commands, and returns when it next has something to
 * do. */
static uint64_t settle(device *d, uint64_t commands_wanted) {
    for (hg_event event;;) {
        require(hg_poll(&d->client, &event) == HG_OK, "the flash has failed");
        require(event.type != HG_EVENT_OUTCOME || event.write.outcome == HG_STORED, "a write is not stored");
        if (event.type == HG_EVENT_COMMAND) {
            commands++;
            require(hg_command_done(&d->client) == HG_OK, "the flash has failed");
        } else if (event.type == HG_EVENT_NONE && !hg_is_busy(&d->client) && commands >= commands_wanted) {
            return event.wake_at;
        } else if (event.type == HG_EVENT_NONE) {
            hg_posix_wait(d->posix, event.wake_at - (d == &meter ? jumped_ms : 0), -1);
        }
    }
}

static void sleep_until(uint64_t time) {
    while (now_ms(meter.posix) < time) {
        uint64_t wake_at = settle(&meter, 0), until = wake_at < time ? wake_at : time,
                 now = now_ms(meter.posix);
        uint64_t seconds = until > now ? (until - now + 999) / 1000 : 0;
        jumped_ms += seconds * 1000;
        meter.client.link.date_offset -= seconds * 1000;
        meter.client.pass.renew -= (uint32_t)seconds;
        meter.client.pass.end -= (uint32_t)seconds;
    }
}

int main(int argc, char **argv) {
    require(argc == 4, "usage: month FOLDER EDGES writes|udp|tcp");
    (void)signal(SIGPIPE, SIG_IGN);
    hg_config config = open_port(&control, argv[1], "control", argv[2]);
    require(hg_open(&control.client, &config) == HG_OK, "the control room cannot start");

    config = open_port(&meter, argv[1], "meter", argv[2]);
    counted = real = *config.platform;
    counted.now_ms = now_ms;
    counted.udp_send = udp_send;
    counted.udp_receive = udp_receive;
    counted.tls_close = tls_close;
    counted.tcp_close = tcp_close;
    counted.flash_erase = flash_erase;
    config.platform = &counted;
    config.command_prefix = "commands/meter-1234567/";
    config.wake = strcmp(argv[3], "udp") == 0 ? HG_WAKE_BY_UDP : HG_WAKE_BY_WRITES;
    config.wake = strcmp(argv[3], "tcp") == 0 ? HG_WAKE_BY_TCP : config.wake;
    require(hg_open(&meter.client, &config) == HG_OK, "the meter cannot start");

    static const uint8_t reading[190], command[64];
    uint64_t start = now_ms(meter.posix), sent = 0, readings = (uint64_t)DAYS * READINGS_A_DAY;
    for (uint64_t n = 0; n < readings; n++) {
        require(hg_publish(&meter.client, n, "meters/meter-1234567/kwh", reading, sizeof reading) == HG_OK,
                "publishing");
        settle(&meter, 0);
        if (n % READINGS_A_DAY == READINGS_A_DAY / 2) {
            require(hg_publish(&control.client, n, "commands/meter-1234567/tariff", command,
                               sizeof command) == HG_OK,
                    "commanding");
            settle(&control, 0);
            sent++;
            settle(&meter, config.wake == HG_WAKE_BY_WRITES ? 0 : sent);
        }
        sleep_until(start + (n + 1) * READING_EVERY_MS);
    }
    hg_close(&meter.client);
    printf(
        "{\"readings\":%llu,\"commands\":%llu,\"bytes\":%llu,\"datagrams\":%llu,\"handshakes\":%llu,\"erases\":%llu}\n",
        (unsigned long long)readings, (unsigned long long)commands, (unsigned long long)bytes,
        (unsigned long long)datagrams, (unsigned long long)handshakes, (unsigned long long)erases);
    return 0;
}
