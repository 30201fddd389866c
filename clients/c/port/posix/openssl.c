/* Cryptography and TLS by OpenSSL 3. */
#include "port.h"

#include <errno.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <stdlib.h>
#include <string.h>

struct hg_posix_tls {
    EVP_CIPHER_CTX *gcm;
    EVP_PKEY *key;
    SSL_CTX *context;
    SSL *connection;
    unsigned char *peer;
    size_t peer_size;
};

static void must(bool succeeded) {
    if (!succeeded) {
        abort();
    }
}

static void random_bytes(void *context, uint8_t *out, size_t size) {
    (void)context;
    must(RAND_bytes(out, (int)size) == 1);
}

static void sha256(void *context, hg_bytes data, uint8_t out[HG_SHA256_SIZE]) {
    (void)context;
    must(EVP_Digest(data.data, data.size, out, NULL, EVP_sha256(), NULL) == 1);
}

static bool gcm(const hg_posix *p, int sealing, const uint8_t *key, const uint8_t *nonce, hg_bytes additional,
                uint8_t *text, size_t size) {
    EVP_CIPHER_CTX *cipher = p->tls->gcm;
    int ignored = 0;
    return EVP_CipherInit_ex(cipher, NULL, NULL, key, nonce, sealing) == 1 &&
           EVP_CipherUpdate(cipher, NULL, &ignored, additional.data, (int)additional.size) == 1 &&
           EVP_CipherUpdate(cipher, text, &ignored, text, (int)size) == 1 &&
           (sealing || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_SET_TAG, HG_TAG_SIZE, text + size) == 1) &&
           EVP_CipherFinal_ex(cipher, text + size, &ignored) == 1 &&
           (!sealing || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, HG_TAG_SIZE, text + size) == 1);
}

static void gcm_seal(void *context, const uint8_t key[HG_KEY_SIZE], const uint8_t nonce[HG_NONCE_SIZE],
                     hg_bytes additional, uint8_t *text, size_t size) {
    must(gcm(context, 1, key, nonce, additional, text, size));
}

static bool gcm_open(void *context, const uint8_t key[HG_KEY_SIZE], const uint8_t nonce[HG_NONCE_SIZE],
                     hg_bytes additional, uint8_t *text, size_t size) {
    return gcm(context, 0, key, nonce, additional, text, size);
}

size_t hg_posix_to_base64(hg_bytes bytes, char *out, size_t capacity) {
    bool fits = (bytes.size + 2) / 3 * 4 < capacity;
    return fits ? (size_t)EVP_EncodeBlock((unsigned char *)out, bytes.data, (int)bytes.size) : 0;
}

size_t hg_posix_from_base64(const char *text, uint8_t *out, size_t capacity) {
    size_t length = strlen(text), padding = length - strcspn(text, "=");
    int size = length <= capacity ? EVP_DecodeBlock(out, (const unsigned char *)text, (int)length) : -1;
    return size > 0 && padding <= 2 ? (size_t)size - padding : 0;
}

static X509 *parse(hg_bytes der) {
    return d2i_X509(NULL, &der.data, (long)der.size);
}

bool hg_posix_use_chain(hg_posix *p, const hg_chain *chain) {
    struct hg_posix_tls *tls = p->tls;
    if (tls->key == NULL) {
        BIO *pem = BIO_new_mem_buf(p->key_pem, -1);
        tls->key =
            PEM_read_bio_PrivateKey(pem, NULL, NULL, (void *)""); /* no password, and no prompt for one */
        BIO_free(pem);
    }
    SSL_CTX *context = SSL_CTX_new(TLS_client_method());
    X509 *own = parse(chain->certificates[0]);
    bool sound = context != NULL && own != NULL && tls->key != NULL &&
                 SSL_CTX_use_cert_and_key(context, own, tls->key, NULL, 1) == 1;
    bool signed_by_one = false;
    for (size_t i = 1; sound && i < chain->count; i++) {
        if (hg_is_authority(&p->platform, chain, i)) {
            X509 *authority = parse(chain->certificates[i]);
            sound = authority != NULL && X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority) == 1;
            signed_by_one = signed_by_one || (sound && X509_verify(own, X509_get0_pubkey(authority)) == 1);
            X509_free(authority);
        }
    }
    X509_free(own);
    if (!sound || !signed_by_one) {
        SSL_CTX_free(context);
        return hg_posix_fail(p, "the certificate", "it is not for this key, or not signed by its authority");
    }
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN); /* the edge has the authority's certificate */
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, NULL);
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context),
                                X509_V_FLAG_PARTIAL_CHAIN | X509_V_FLAG_NO_CHECK_TIME);
    SSL_CTX_free(tls->context);
    tls->context = context;
    return true;
}

static size_t signing_request(void *context, uint8_t *out, size_t capacity) {
    const hg_posix *p = context;
    X509_REQ *request = X509_REQ_new();
    bool made = request != NULL && X509_REQ_set_pubkey(request, p->tls->key) == 1 &&
                X509_NAME_add_entry_by_txt(X509_REQ_get_subject_name(request), "O", MBSTRING_ASC,
                                           (const unsigned char *)"Harrowgate", -1, -1, 0) == 1 &&
                X509_REQ_sign(request, p->tls->key, EVP_sha256()) > 0;
    int size = made && (size_t)i2d_X509_REQ(request, NULL) <= capacity ? i2d_X509_REQ(request, &out) : 0;
    X509_REQ_free(request);
    return size > 0 ? (size_t)size : 0;
}

static int tls_open(void *context, unsigned edge, const char *const *protocols) {
    hg_posix *p = context;
    unsigned char list[128];
    unsigned size = 0;
    for (; *protocols != NULL && size + 1 + strlen(*protocols) <= sizeof list; protocols++) {
        list[size] = (unsigned char)strlen(*protocols);
        memcpy(list + size + 1, *protocols, list[size]);
        size += 1U + list[size];
    }
    SSL *ssl = p->tls->connection = SSL_new(p->tls->context);
    if (ssl == NULL || !hg_posix_dial(p, &p->secure, edge) || SSL_set_fd(ssl, p->secure.fd) != 1 ||
        SSL_set1_host(ssl, HG_SERVER_NAME) != 1 || SSL_set_tlsext_host_name(ssl, HG_SERVER_NAME) != 1 ||
        SSL_set_alpn_protos(ssl, list, size) != 0) {
        return HG_IO_CLOSED;
    }
    SSL_set_connect_state(ssl);
    return 0;
}

/* Turns the result of a call that has moved no bytes into 0, for "not yet", or an HG_IO code. */
static int judge(hg_posix *p, int result) {
    SSL *ssl = p->tls->connection;
    int error = SSL_get_error(ssl, result);
    p->secure_wants_room = error == SSL_ERROR_WANT_WRITE;
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) {
        return 0;
    }
    const char *why = ERR_reason_error_string(ERR_peek_error());
    long verified = SSL_get_verify_result(ssl);
    if (verified != X509_V_OK) {
        why = X509_verify_cert_error_string(verified);
    }
    hg_posix_fail(p, p->edges[p->secure.edge].host, why != NULL ? why : "the connection has ended");
    return verified != X509_V_OK
               ? HG_IO_REJECTED
               : hg_posix_judge_alert(ERR_GET_REASON(ERR_peek_error()) - SSL_AD_REASON_OFFSET);
}

static int tls_read(void *context, uint8_t *out, size_t size) {
    hg_posix *p = context;
    int connected = hg_posix_connected(p, &p->secure);
    if (connected <= 0) {
        return connected;
    }
    ERR_clear_error();
    int got = SSL_read(p->tls->connection, out, (int)size);
    return got > 0 ? got : judge(p, got);
}

static hg_bytes tls_peer(void *context) {
    struct hg_posix_tls *tls = ((hg_posix *)context)->tls;
    if (tls->peer == NULL && SSL_is_init_finished(tls->connection)) {
        int size = i2d_X509(SSL_get0_peer_certificate(tls->connection), &tls->peer);
        tls->peer_size = size > 0 ? (size_t)size : 0;
    }
    return (hg_bytes){tls->peer, tls->peer_size};
}

static bool tls_write(void *context, hg_bytes data) {
    hg_posix *p = context;
    for (;;) {
        ERR_clear_error();
        int written = SSL_write(p->tls->connection, data.data, (int)data.size);
        if (written > 0) {
            p->secure_wants_room = false;
            return true;
        }
        if (judge(p, written) != 0 || !p->secure_wants_room || !hg_posix_await_room(p, &p->secure)) {
            return false;
        }
    }
}

static bool tls_export(void *context, const char *label, uint8_t *out, size_t size) {
    const hg_posix *p = context;
    return SSL_export_keying_material(p->tls->connection, out, size, label, strlen(label), NULL, 0, 0) == 1;
}

static void tls_close(void *context) {
    hg_posix *p = context;
    SSL_free(p->tls->connection);
    OPENSSL_free(p->tls->peer);
    p->tls->connection = NULL;
    p->tls->peer = NULL;
    p->tls->peer_size = 0;
    p->secure_wants_room = false;
    hg_posix_hang_up(p, &p->secure);
}

bool hg_posix_open_tls(hg_posix *p) {
    p->tls = calloc(1, sizeof *p->tls);
    if (p->tls == NULL) {
        return hg_posix_fail(p, "starting OpenSSL", strerror(errno));
    }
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
    p->tls->gcm = EVP_CIPHER_CTX_new();
    return (p->tls->gcm != NULL &&
            EVP_CipherInit_ex(p->tls->gcm, EVP_aes_128_gcm(), NULL, NULL, NULL, 1) == 1) ||
           hg_posix_fail(p, "starting OpenSSL", "it has no AES-GCM");
}

void hg_posix_close_tls(hg_posix *p) {
    if (p->tls != NULL) {
        tls_close(p);
        SSL_CTX_free(p->tls->context);
        EVP_PKEY_free(p->tls->key);
        EVP_CIPHER_CTX_free(p->tls->gcm);
        free(p->tls);
    }
}
