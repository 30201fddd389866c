/* Opening the port, its timer, and its wait. */
#include "port.h"

#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#ifdef CLOCK_BOOTTIME
#define TIMER CLOCK_BOOTTIME /* Linux's CLOCK_MONOTONIC stands still in a suspend */
#else
#define TIMER CLOCK_MONOTONIC
#endif

enum {
    TIMER_START_MS = 86400000, /* so that time 0 is long ago, even just after a boot */
    LONGEST_WAIT_MS = 60000    /* poll's own timer stands still in a suspend too */
};

bool hg_posix_fail(hg_posix *p, const char *what, const char *why) {
    (void)snprintf(p->failure, sizeof p->failure, "%.190s: %.120s", what, why);
    return false;
}

bool hg_posix_sync_folder(const char *path) {
    char *copy = strdup(path);
    int fd = copy != NULL ? open(dirname(copy), O_RDONLY | O_CLOEXEC) : -1;
    bool synced = fd >= 0 && fsync(fd) == 0;
    if (fd >= 0) {
        close(fd);
    }
    free(copy);
    return synced;
}

/* It goes on from one run to the next, until the system boots again. The wall clock would not do, since it
 * may be set. */
static uint64_t now_ms(void *context) {
    struct timespec t;
    (void)context;
    if (clock_gettime(TIMER, &t) != 0) {
        abort();
    }
    return TIMER_START_MS + (uint64_t)t.tv_sec * 1000 + (uint64_t)t.tv_nsec / 1000000;
}

/* A standard descriptor that is closed would go to the state file or a socket. Its stand-in fails when it is
 * used. */
static bool reserve_standard_descriptors(hg_posix *p) {
    for (int fd = STDIN_FILENO; fd <= STDERR_FILENO; fd++) {
        if (fcntl(fd, F_GETFD) < 0 && open("/dev/null", fd == STDIN_FILENO ? O_WRONLY : O_RDONLY) < 0) {
            return hg_posix_fail(p, "/dev/null", strerror(errno));
        }
    }
    return true;
}

hg_posix *hg_posix_open(const hg_posix_options *options, char *error, size_t error_size) {
    hg_posix *p = calloc(1, sizeof *p);
    if (p == NULL) {
        (void)snprintf(error, error_size, "%s", strerror(errno));
        return NULL;
    }
    p->platform = (hg_platform){.context = p, .now_ms = now_ms};
    p->state_fd = -1;
    if (hg_posix_open_sockets(p, options->edges) && reserve_standard_descriptors(p) && hg_posix_open_tls(p) &&
        hg_posix_open_credential(p, options->credential) &&
        hg_posix_open_flash(p, options->state, options->sector_size)) {
        return p;
    }
    (void)snprintf(error, error_size, "%s", p->failure);
    hg_posix_close(p);
    return NULL;
}

void hg_posix_close(hg_posix *posix) {
    hg_posix_close_flash(posix);
    hg_posix_close_tls(posix);
    hg_posix_close_credential(posix);
    hg_posix_close_sockets(posix);
    free(posix);
}

const hg_platform *hg_posix_platform(const hg_posix *posix) {
    return &posix->platform;
}

unsigned hg_posix_edge_count(const hg_posix *posix) {
    return posix->edge_count;
}

const char *hg_posix_last_failure(const hg_posix *posix) {
    return posix->failure;
}

static struct pollfd watch(int fd, bool for_room) {
    return (struct pollfd){.fd = fd, .events = for_room ? POLLOUT : POLLIN};
}

bool hg_posix_wait(hg_posix *posix, uint64_t wake_at, int other) {
    struct pollfd fds[4 + HG_LINES] = {
        watch(other, false), watch(posix->udp[0], false), watch(posix->udp[1], false),
        watch(posix->secure.fd, posix->secure.connecting || posix->secure_wants_room)};
    for (size_t i = 0; i < HG_LINES; i++) {
        fds[4 + i] = watch(posix->lines[i].fd, posix->lines[i].connecting);
    }
    hg_posix_note_boot(posix);
    uint64_t now = now_ms(posix), wait = wake_at > now ? wake_at - now : 0;
    return poll(fds, 4 + HG_LINES, wait < LONGEST_WAIT_MS ? (int)wait : LONGEST_WAIT_MS) > 0 &&
           fds[0].revents != 0;
}

int hg_posix_judge_alert(int alert) {
    enum {
        BAD_CERTIFICATE = 42, /* the numbers from here to the next are all about certificates */
        CERTIFICATE_UNKNOWN = 46,
        UNKNOWN_AUTHORITY = 48,
        INTERNAL_ERROR = 80
    };
    if ((alert >= BAD_CERTIFICATE && alert <= CERTIFICATE_UNKNOWN) || alert == UNKNOWN_AUTHORITY) {
        return HG_IO_REJECTED;
    }
    return alert == INTERNAL_ERROR ? HG_IO_BUSY : HG_IO_CLOSED;
}
