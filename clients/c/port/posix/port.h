/* What the port's files share. Each fills in its own part of the platform, whose context is the hg_posix. */
#ifndef HG_PORT_H
#define HG_PORT_H

#include "harrowgate_posix.h"

#include <sys/socket.h>

#define HG_POSIX_WRITE_MS 10000 /* the longest that a TLS connection may take no bytes */

typedef struct {
    char host[256], port[8];
    struct sockaddr_storage address;
    socklen_t address_size; /* 0 until the host is looked up */
    uint64_t looked_up_at;
    uint8_t refusals; /* dials that have not connected */
} hg_posix_edge;

typedef struct {
    int fd; /* or -1 */
    unsigned edge;
    bool connecting;
} hg_posix_socket;

#define HG_POSIX_BLOCK 4096

struct hg_posix {
    hg_platform platform;
    char failure[320];

    int state_fd;
    uint8_t block[HG_POSIX_BLOCK]; /* the part of that file that was last read */
    size_t block_at, block_size;
    bool of_this_boot; /* that file was last saved in the system's present boot */
    uint8_t boot[32];  /* the id of the system's boot, or zeros if it has none */
    bool has_saved;

    hg_posix_edge edges[HG_MAX_EDGES];
    unsigned edge_count;
    int udp[2]; /* for IPv4 and IPv6, or -1 until needed */
    hg_posix_socket lines[HG_LINES], secure;
    bool secure_wants_room; /* the handshake waits to write */

    const char *credential_path;
    char *key_pem;
    uint8_t *chain_bytes;
    hg_chain chain;
    struct hg_posix_tls *tls;
};

/* posix.c. Notes a failure, and returns false. */
bool hg_posix_fail(hg_posix *p, const char *what, const char *why);
/* Returns the HG_IO code for a TLS alert from an edge. */
int hg_posix_judge_alert(int alert);
/* Makes a file's name durable. */
bool hg_posix_sync_folder(const char *path);

/* flash.c */
bool hg_posix_open_flash(hg_posix *p, const char *path, uint32_t sector_size);
/* Once this run has saved, notes in the file that its times are of this boot. Call it only between saves. */
void hg_posix_note_boot(hg_posix *p);
void hg_posix_close_flash(hg_posix *p);

/* sockets.c */
bool hg_posix_open_sockets(hg_posix *p, const char *edges);
void hg_posix_close_sockets(hg_posix *p);
bool hg_posix_dial(hg_posix *p, hg_posix_socket *s, unsigned edge);
/* Returns 1 once the socket is connected, 0 until then, or HG_IO_CLOSED. */
int hg_posix_connected(hg_posix *p, hg_posix_socket *s);
bool hg_posix_await_room(hg_posix *p, const hg_posix_socket *s);
void hg_posix_hang_up(hg_posix *p, hg_posix_socket *s);

/* credential.c */
bool hg_posix_open_credential(hg_posix *p, const char *path);
void hg_posix_close_credential(hg_posix *p);

/* openssl.c or mbedtls.c. The first fills in the platform's cryptography and TLS. */
bool hg_posix_open_tls(hg_posix *p);
void hg_posix_close_tls(hg_posix *p);
/* Checks a chain as certificates_replace says, against the key in key_pem, and uses it for the next
 * connections. */
bool hg_posix_use_chain(hg_posix *p, const hg_chain *chain);
/* Both return the size of the output, or 0. Neither has line breaks, and the text ends with a zero. */
size_t hg_posix_to_base64(hg_bytes bytes, char *out, size_t capacity);
size_t hg_posix_from_base64(const char *text, uint8_t *out, size_t capacity);

#endif
