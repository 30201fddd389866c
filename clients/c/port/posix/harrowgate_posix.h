/* The platform on a POSIX system: sockets, a file as flash, and a PEM file as the credential. */
#ifndef HARROWGATE_POSIX_H
#define HARROWGATE_POSIX_H

#include "harrowgate.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct hg_posix hg_posix;

typedef struct {
    const char *credential; /* the PEM file, which a renewal replaces */
    const char *edges;      /* HOST:PORT, with commas between. An IPv6 address goes in brackets. */
    const char *state;      /* the file that stands for flash. It is made if need be, and locked. */
    uint32_t sector_size;   /* of a new state file, which has two; a multiple of 64 */
} hg_posix_options;

/* Returns NULL after writing a sentence into error. The options' strings must last until hg_posix_close.
 * TLS writes to sockets with write(), so the program must ignore SIGPIPE. */
hg_posix *hg_posix_open(const hg_posix_options *options, char *error, size_t error_size);
void hg_posix_close(hg_posix *posix);

const hg_platform *hg_posix_platform(const hg_posix *posix);
unsigned hg_posix_edge_count(const hg_posix *posix);

/* Says what last went wrong in the system or in TLS. It is empty if nothing has. */
const char *hg_posix_last_failure(const hg_posix *posix);

/* Waits until wake_at, or until hg_poll has something to do, or until another file descriptor can be read.
 * Returns whether that one can. It may be -1 for none. */
bool hg_posix_wait(hg_posix *posix, uint64_t wake_at, int other);

#ifdef __cplusplus
}
#endif
#endif
