/* What a device supplies to the library. README.md, "Port it", goes through each function.
 *
 * The library calls these only from within its own functions, and none of them may call the library.
 * Copy any bytes that you need after a call has returned.
 * An edge is named by its index, from 0 to hg_config.edge_count - 1; the platform knows the addresses. */
#ifndef HARROWGATE_PLATFORM_H
#define HARROWGATE_PLATFORM_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define HG_MAX_DATAGRAM 1200
#define HG_KEY_SIZE 16
#define HG_NONCE_SIZE 12
#define HG_TAG_SIZE 16
#define HG_SHA256_SIZE 32
#define HG_SERVER_NAME "edge.harrowgate"
#define HG_MAX_CHAIN 8 /* certificates in a credential */
#define HG_LINES 3     /* plain TCP connections, with HG_WAKE_BY_TCP */

/* Flash is programmed in aligned multiples of this, each at most once between erases. It may be 16, 32 or 64.
 * One program has up to 64 bytes. It stays within a sector, but may cross the end of a physical page. */
#ifndef HG_FLASH_UNIT
#define HG_FLASH_UNIT 16
#endif

/* Why a connection has ended. */
#define HG_IO_CLOSED (-1)
#define HG_IO_REJECTED (-2) /* either side has refused the other's certificate */
#define HG_IO_BUSY (-3)     /* the edge has sent the TLS alert internal_error */

typedef struct {
    const uint8_t *data;
    size_t size;
} hg_bytes;

/* A credential's certificates in DER, in the order of its file. The device's own is the first. */
typedef struct {
    hg_bytes certificates[HG_MAX_CHAIN];
    size_t count;
} hg_chain;

typedef struct {
    void *context; /* the first argument of each function */

    /* Milliseconds, below 2^55, on a timer that never goes back and that runs while the device sleeps. */
    uint64_t (*now_ms)(void *context);
    /* Whether that timer has also kept counting since the flash was last written, through any reboot. */
    bool clock_kept;

    /* These cannot fail: halt the device instead. random must be cryptographically secure. */
    void (*random)(void *context, uint8_t *out, size_t size);
    void (*sha256)(void *context, hg_bytes data, uint8_t out[HG_SHA256_SIZE]);

    /* AES-128-GCM, in place. The tag follows the size bytes of text. gcm_open returns whether it is right. */
    void (*gcm_seal)(void *context, const uint8_t key[HG_KEY_SIZE], const uint8_t nonce[HG_NONCE_SIZE],
                     hg_bytes additional, uint8_t *text, size_t size);
    bool (*gcm_open)(void *context, const uint8_t key[HG_KEY_SIZE], const uint8_t nonce[HG_NONCE_SIZE],
                     hg_bytes additional, uint8_t *text, size_t size);

    /* Two or more sectors, addressed from 0, whose size is a multiple of HG_FLASH_UNIT. An erased byte reads
     * as 0xff. New flash need not be erased. Each call returns whether it has worked, once it is over. A
     * read may fail for a unit whose program a power cut has torn. Other failures can keep hg_open from
     * opening, so after a torn erase a read should return true, with any bytes. */
    uint32_t sector_size, sector_count;
    bool (*flash_read)(void *context, uint32_t address, uint8_t *out, size_t size);
    bool (*flash_program)(void *context, uint32_t address, hg_bytes data);
    bool (*flash_erase)(void *context, uint32_t sector);
    /* Makes all that durable. It may be NULL if programming and erasing already do. */
    bool (*flash_sync)(void *context);

    /* One UDP socket. Neither call waits. udp_send may lose the datagram, and udp_receive returns 0 for none.
     */
    void (*udp_send)(void *context, unsigned edge, hg_bytes datagram);
    size_t (*udp_receive)(void *context, uint8_t out[HG_MAX_DATAGRAM]);

    /* One TLS 1.3 connection at a time. tls_open may finish the handshake, or leave that to tls_read.
     * protocols is the ALPN list, which ends with NULL and lasts until tls_close. It returns 0 or an HG_IO
     * code. */
    int (*tls_open)(void *context, unsigned edge, const char *const *protocols);
    /* Does not wait. Returns how many bytes it has read, 0 for none yet, or an HG_IO code. */
    int (*tls_read)(void *context, uint8_t *out, size_t size);
    /* The edge's certificate in DER, or no bytes until the handshake is complete and has verified it. */
    hg_bytes (*tls_peer)(void *context);
    /* Sends all the bytes, and may wait some seconds for room. */
    bool (*tls_write)(void *context, hg_bytes data);
    /* TLS 1.3's key exporter (RFC 8446, section 7.5), with an empty context. */
    bool (*tls_export)(void *context, const char *label, uint8_t *out, size_t size);
    /* Follows every tls_open, also one that has failed. */
    void (*tls_close)(void *context);

    /* The credential that tls_open uses. It stays valid until the next certificates_replace. */
    const hg_chain *(*certificates)(void *context);

    /* For renewal; otherwise NULL. Writes a PKCS #10 request in DER, for the device's present key and
     * with the subject O=Harrowgate. Returns its size, or 0. */
    size_t (*signing_request)(void *context, uint8_t *out, size_t capacity);
    /* Checks that the first certificate is for the device's key, and signed by one of the chain's authorities
     * (see hg_is_authority). Then replaces the credential's certificates, in one step that survives a power
     * cut. */
    bool (*certificates_replace)(void *context, const hg_chain *chain);

    /* For HG_WAKE_BY_TCP; otherwise NULL. Plain TCP connections, numbered below HG_LINES. None of these
     * waits. tcp_write takes all the bytes and returns their number, or returns 0 while it is still
     * connecting, or HG_IO_CLOSED. tcp_read is like tls_read. tcp_close follows every tcp_open. */
    bool (*tcp_open)(void *context, unsigned line, unsigned edge);
    int (*tcp_write)(void *context, unsigned line, hg_bytes data);
    int (*tcp_read)(void *context, unsigned line, uint8_t *out, size_t size);
    void (*tcp_close)(void *context, unsigned line);
} hg_platform;

/* Tells whether the certificate at an index of a chain is an authority that TLS must trust. It uses only the
 * platform's sha256, and is the one function that a platform may call. */
bool hg_is_authority(const hg_platform *platform, const hg_chain *chain, size_t index);

#ifdef __cplusplus
}
#endif
#endif
