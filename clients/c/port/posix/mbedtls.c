/* Cryptography and TLS by Mbed TLS 4.1 or later. */
#include "port.h"

#include <errno.h>
#include <mbedtls/base64.h>
#include <mbedtls/error.h>
#include <mbedtls/ssl.h>
#include <mbedtls/x509_csr.h>
#include <psa/crypto.h>
#include <stdlib.h>
#include <string.h>

#if !defined(MBEDTLS_SSL_PROTO_TLS1_3) || !defined(MBEDTLS_SSL_KEYING_MATERIAL_EXPORT) ||                    \
    !defined(MBEDTLS_SSL_KEEP_PEER_CERTIFICATE) || !defined(MBEDTLS_SSL_ALPN)
#error "Mbed TLS must be built with TLS 1.3, its key exporter, ALPN, and MBEDTLS_SSL_KEEP_PEER_CERTIFICATE"
#endif

struct hg_posix_tls {
    mbedtls_pk_context key;
    mbedtls_x509_crt own, authorities;
    mbedtls_ssl_config config; /* these two last from tls_open to tls_close */
    mbedtls_ssl_context connection;
};

static void must(bool succeeded) {
    if (!succeeded) {
        abort();
    }
}

static void random_bytes(void *context, uint8_t *out, size_t size) {
    (void)context;
    must(psa_generate_random(out, size) == PSA_SUCCESS);
}

static void sha256(void *context, hg_bytes data, uint8_t out[HG_SHA256_SIZE]) {
    size_t size = 0;
    (void)context;
    must(psa_hash_compute(PSA_ALG_SHA_256, data.data, data.size, out, HG_SHA256_SIZE, &size) == PSA_SUCCESS);
}

static psa_key_id_t import_key(const uint8_t key[HG_KEY_SIZE]) {
    psa_key_attributes_t attributes = PSA_KEY_ATTRIBUTES_INIT;
    psa_key_id_t id = 0;
    psa_set_key_type(&attributes, PSA_KEY_TYPE_AES);
    psa_set_key_algorithm(&attributes, PSA_ALG_GCM);
    psa_set_key_usage_flags(&attributes, PSA_KEY_USAGE_ENCRYPT | PSA_KEY_USAGE_DECRYPT);
    must(psa_import_key(&attributes, key, HG_KEY_SIZE, &id) == PSA_SUCCESS);
    return id;
}

static void gcm_seal(void *context, const uint8_t key[HG_KEY_SIZE], const uint8_t nonce[HG_NONCE_SIZE],
                     hg_bytes additional, uint8_t *text, size_t size) {
    psa_key_id_t id = import_key(key);
    size_t made = 0;
    (void)context;
    must(psa_aead_encrypt(id, PSA_ALG_GCM, nonce, HG_NONCE_SIZE, additional.data, additional.size, text, size,
                          text, size + HG_TAG_SIZE, &made) == PSA_SUCCESS);
    psa_destroy_key(id);
}

static bool gcm_open(void *context, const uint8_t key[HG_KEY_SIZE], const uint8_t nonce[HG_NONCE_SIZE],
                     hg_bytes additional, uint8_t *text, size_t size) {
    psa_key_id_t id = import_key(key);
    size_t made = 0;
    (void)context;
    psa_status_t status = psa_aead_decrypt(id, PSA_ALG_GCM, nonce, HG_NONCE_SIZE, additional.data,
                                           additional.size, text, size + HG_TAG_SIZE, text, size, &made);
    psa_destroy_key(id);
    return status == PSA_SUCCESS;
}

size_t hg_posix_to_base64(hg_bytes bytes, char *out, size_t capacity) {
    size_t size = 0;
    return mbedtls_base64_encode((unsigned char *)out, capacity, &size, bytes.data, bytes.size) == 0 ? size
                                                                                                     : 0;
}

size_t hg_posix_from_base64(const char *text, uint8_t *out, size_t capacity) {
    size_t size = 0;
    return mbedtls_base64_decode(out, capacity, &size, (const unsigned char *)text, strlen(text)) == 0 ? size
                                                                                                       : 0;
}

/* The library judges dates itself. */
static int ignore_dates(void *context, mbedtls_x509_crt *certificate, int depth, uint32_t *faults) {
    (void)context;
    (void)certificate;
    (void)depth;
    *faults &= ~(uint32_t)(MBEDTLS_X509_BADCERT_FUTURE | MBEDTLS_X509_BADCERT_EXPIRED);
    return 0;
}

bool hg_posix_use_chain(hg_posix *p, const hg_chain *chain) {
    struct hg_posix_tls *tls = p->tls;
    uint32_t faults = 0;
    mbedtls_x509_crt own, authorities;
    mbedtls_x509_crt_init(&own);
    mbedtls_x509_crt_init(&authorities);
    mbedtls_pk_free(&tls->key);
    bool sound =
        mbedtls_pk_parse_key(&tls->key, (const unsigned char *)p->key_pem, strlen(p->key_pem) + 1, NULL, 0) ==
            0 &&
        mbedtls_x509_crt_parse_der(&own, chain->certificates[0].data, chain->certificates[0].size) == 0 &&
        mbedtls_pk_check_pair(&own.pk, &tls->key) == 0;
    for (size_t i = 1; sound && i < chain->count; i++) {
        hg_bytes der = chain->certificates[i];
        sound = !hg_is_authority(&p->platform, chain, i) ||
                mbedtls_x509_crt_parse_der(&authorities, der.data, der.size) == 0;
    }
    if (!sound || mbedtls_x509_crt_verify(&own, &authorities, NULL, NULL, &faults, ignore_dates, NULL) != 0) {
        mbedtls_x509_crt_free(&own);
        mbedtls_x509_crt_free(&authorities);
        return hg_posix_fail(p, "the certificate", "it is not for this key, or not signed by its authority");
    }
    mbedtls_x509_crt_free(&tls->own);
    mbedtls_x509_crt_free(&tls->authorities);
    tls->own = own;
    tls->authorities = authorities;
    return true;
}

static size_t signing_request(void *context, uint8_t *out, size_t capacity) {
    const hg_posix *p = context;
    mbedtls_x509write_csr request;
    mbedtls_x509write_csr_init(&request);
    mbedtls_x509write_csr_set_md_alg(&request, MBEDTLS_MD_SHA256);
    mbedtls_x509write_csr_set_key(&request, &p->tls->key);
    int size = mbedtls_x509write_csr_set_subject_name(&request, "O=Harrowgate") == 0
                   ? mbedtls_x509write_csr_der(&request, out, capacity)
                   : 0;
    mbedtls_x509write_csr_free(&request);
    if (size <= 0) {
        return 0;
    }
    memmove(out, out + capacity - size, (size_t)size); /* it is written at the end */
    return (size_t)size;
}

static int send_bytes(void *context, const unsigned char *data, size_t size) {
    const hg_posix *p = context;
    ssize_t sent = send(p->secure.fd, data, size, MSG_NOSIGNAL);
    if (sent >= 0) {
        return (int)sent;
    }
    return errno == EAGAIN || errno == EINTR ? MBEDTLS_ERR_SSL_WANT_WRITE : MBEDTLS_ERR_SSL_CONN_EOF;
}

static int receive_bytes(void *context, unsigned char *out, size_t size) {
    const hg_posix *p = context;
    ssize_t got = recv(p->secure.fd, out, size, 0);
    if (got >= 0) {
        return (int)got;
    }
    return errno == EAGAIN || errno == EINTR ? MBEDTLS_ERR_SSL_WANT_READ : MBEDTLS_ERR_SSL_CONN_EOF;
}

static int tls_open(void *context, unsigned edge, const char *const *protocols) {
    hg_posix *p = context;
    struct hg_posix_tls *tls = p->tls;
    mbedtls_ssl_config *config = &tls->config;
    mbedtls_ssl_config_init(config);
    mbedtls_ssl_init(&tls->connection);
    if (mbedtls_ssl_config_defaults(config, MBEDTLS_SSL_IS_CLIENT, MBEDTLS_SSL_TRANSPORT_STREAM,
                                    MBEDTLS_SSL_PRESET_DEFAULT) != 0) {
        return HG_IO_CLOSED;
    }
    mbedtls_ssl_conf_min_tls_version(config, MBEDTLS_SSL_VERSION_TLS1_3);
    mbedtls_ssl_conf_authmode(config, MBEDTLS_SSL_VERIFY_REQUIRED);
    mbedtls_ssl_conf_verify(config, ignore_dates, NULL);
    mbedtls_ssl_conf_ca_chain(config, &tls->authorities, NULL);
    if (mbedtls_ssl_conf_own_cert(config, &tls->own, &tls->key) != 0 ||
        mbedtls_ssl_conf_alpn_protocols(config, protocols) != 0 ||
        mbedtls_ssl_setup(&tls->connection, config) != 0 ||
        mbedtls_ssl_set_hostname(&tls->connection, HG_SERVER_NAME) != 0) {
        return HG_IO_CLOSED;
    }
    mbedtls_ssl_set_bio(&tls->connection, p, send_bytes, receive_bytes, NULL);
    return hg_posix_dial(p, &p->secure, edge) ? 0 : HG_IO_CLOSED;
}

/* Turns the result of a call that has moved no bytes into 0, for "not yet", or an HG_IO code. */
static int judge(hg_posix *p, int result) {
    char why[120];
    p->secure_wants_room = result == MBEDTLS_ERR_SSL_WANT_WRITE;
    if (result == MBEDTLS_ERR_SSL_WANT_READ || result == MBEDTLS_ERR_SSL_WANT_WRITE) {
        return 0;
    }
    mbedtls_strerror(result != 0 ? result : MBEDTLS_ERR_SSL_CONN_EOF, why, sizeof why);
    hg_posix_fail(p, p->edges[p->secure.edge].host, why);
    if (result == MBEDTLS_ERR_SSL_FATAL_ALERT_MESSAGE) {
        return hg_posix_judge_alert(mbedtls_ssl_get_fatal_alert(&p->tls->connection));
    }
    return result == MBEDTLS_ERR_X509_CERT_VERIFY_FAILED ? HG_IO_REJECTED : HG_IO_CLOSED;
}

static int tls_read(void *context, uint8_t *out, size_t size) {
    hg_posix *p = context;
    int got = hg_posix_connected(p, &p->secure);
    if (got <= 0) {
        return got;
    }
    do {
        got = mbedtls_ssl_read(&p->tls->connection, out, size);
    } while (got == MBEDTLS_ERR_SSL_RECEIVED_NEW_SESSION_TICKET ||
             (got == MBEDTLS_ERR_SSL_WANT_READ && mbedtls_ssl_check_pending(&p->tls->connection)));
    return got > 0 ? got : judge(p, got);
}

static hg_bytes tls_peer(void *context) {
    mbedtls_ssl_context *connection = &((hg_posix *)context)->tls->connection;
    const mbedtls_x509_crt *peer =
        mbedtls_ssl_is_handshake_over(connection) ? mbedtls_ssl_get_peer_cert(connection) : NULL;
    return peer != NULL ? (hg_bytes){peer->raw.p, peer->raw.len} : (hg_bytes){NULL, 0};
}

static bool tls_write(void *context, hg_bytes data) {
    hg_posix *p = context;
    for (size_t done = 0; done < data.size;) {
        int written = mbedtls_ssl_write(&p->tls->connection, data.data + done, data.size - done);
        if (written > 0) {
            done += (size_t)written;
        } else if (judge(p, written) != 0 || !p->secure_wants_room || !hg_posix_await_room(p, &p->secure)) {
            return false;
        }
    }
    p->secure_wants_room = false;
    return true;
}

static bool tls_export(void *context, const char *label, uint8_t *out, size_t size) {
    const hg_posix *p = context;
    return mbedtls_ssl_export_keying_material(&p->tls->connection, out, size, label, strlen(label), NULL, 0,
                                              0) == 0;
}

static void tls_close(void *context) {
    hg_posix *p = context;
    mbedtls_ssl_free(&p->tls->connection);
    mbedtls_ssl_config_free(&p->tls->config);
    p->secure_wants_room = false;
    hg_posix_hang_up(p, &p->secure);
}

bool hg_posix_open_tls(hg_posix *p) {
    p->tls = psa_crypto_init() == PSA_SUCCESS ? calloc(1, sizeof *p->tls) : NULL;
    if (p->tls == NULL) {
        return hg_posix_fail(p, "starting Mbed TLS", "it has no memory, or no source of random numbers");
    }
    mbedtls_pk_init(&p->tls->key);
    mbedtls_x509_crt_init(&p->tls->own);
    mbedtls_x509_crt_init(&p->tls->authorities);
    p->platform.random = random_bytes;
    p->platform.sha256 = sha256;
    p->platform.gcm_seal = gcm_seal;
    p->platform.gcm_open = gcm_open;
    p->platform.tls_open = tls_open;
    p->platform.tls_read = tls_read;
    p->platform.tls_peer = tls_peer;
    p->platform.tls_write = tls_write;
    p->platform.tls_export = tls_export;
    p->platform.tls_close = tls_close;
    p->platform.signing_request = signing_request;
    return true;
}

void hg_posix_close_tls(hg_posix *p) {
    if (p->tls != NULL) {
        tls_close(p);
        mbedtls_x509_crt_free(&p->tls->own);
        mbedtls_x509_crt_free(&p->tls->authorities);
        mbedtls_pk_free(&p->tls->key);
        free(p->tls);
    }
}
