/* The simulated device's timer, randomness, cryptography and credential. */
#include "world.h"

#include <string.h>

world w;
hg_chain credential;
const char *checking = "";
static uint8_t own[512];

uint64_t mix(uint64_t hash, hg_bytes bytes) {
    for (size_t i = 0; i < bytes.size; i++) {
        hash = (hash ^ bytes.data[i]) * 0x100000001b3U;
    }
    return hg_extend_digest(hash, bytes.size);
}

static uint64_t draw_from_seed(void) {
    return hg_extend_digest(w.seed += 0x632be59bd9b4e019U, 0);
}

uint64_t draw(uint64_t limit) {
    hg_input script = hg_input_of(w.script);
    uint64_t number = script.rest.size > 0 && limit <= UINT16_MAX ? hg_take_u16(&script) : draw_from_seed();
    w.script = script.rest;
    return number % limit;
}

bool chance(unsigned thousandths) {
    return thousandths > 0 && draw(1000) < thousandths;
}

static uint64_t now_ms(void *context) {
    (void)context;
    return w.now - w.boot_time + w.timer_ahead;
}

static void random_bytes(void *context, uint8_t *out, size_t size) {
    (void)context;
    for (size_t i = 0; i < size; i++) {
        out[i] = (uint8_t)draw_from_seed();
    }
}

static void spread(uint64_t hash, uint8_t *out, size_t size) {
    for (size_t i = 0; i < size; i += 8) {
        hg_set_number(out + i, 8, hash = hg_extend_digest(hash, i));
    }
}

void toy_sha256(void *context, hg_bytes data, uint8_t out[HG_SHA256_SIZE]) {
    (void)context;
    spread(mix(0, data), out, HG_SHA256_SIZE);
}

static void make_tag(const uint8_t *key, const uint8_t *nonce, hg_bytes additional, hg_bytes text,
                     uint8_t *out) {
    uint64_t hash = mix(mix(0, hg_bytes_of(key, HG_KEY_SIZE)), hg_bytes_of(nonce, HG_NONCE_SIZE));
    spread(mix(mix(hash, additional), text), out, HG_TAG_SIZE);
}

void toy_seal(void *context, const uint8_t *key, const uint8_t *nonce, hg_bytes additional, uint8_t *text,
              size_t size) {
    (void)context;
    make_tag(key, nonce, additional, hg_bytes_of(text, size), text + size);
}

bool toy_open(void *context, const uint8_t *key, const uint8_t *nonce, hg_bytes additional, uint8_t *text,
              size_t size) {
    uint8_t tag[HG_TAG_SIZE];
    (void)context;
    make_tag(key, nonce, additional, hg_bytes_of(text, size), tag);
    return memcmp(tag, text + size, sizeof tag) == 0;
}

/* Puts a tag and a length before all that has been written since a place. */
static void wrap(hg_output *out, size_t from, uint8_t tag) {
    size_t size = out->size - from;
    hg_put_number(out, 4, 0);
    memmove(out->data + from + 4, out->data + from, size);
    memcpy(out->data + from, (uint8_t[]){tag, 0x82, (uint8_t)(size >> 8), (uint8_t)size}, 4);
}

static void put_element(hg_output *out, uint8_t tag, const char *content) {
    hg_put_number(out, 1, tag);
    hg_put_text(out, hg_text(content));
}

hg_bytes make_certificate(uint8_t out[512], const char *name, const char *uri, unsigned further_months) {
    hg_output der = hg_output_to(out, 512);
    char ends[32]; /* FIRST_DATE is 2027-01-15 08:00:00 */
    (void)snprintf(ends, sizeof ends, "%02u%02u16080000Z", 27 + (2 + further_months) / 12,
                   (2 + further_months) % 12 + 1);
    put_element(&der, 0x02, "serial");
    put_element(&der, 0x30, "");
    put_element(&der, 0x30, "");
    size_t from = der.size;
    put_element(&der, 0x17, "270115080000Z");
    put_element(&der, 0x17, ends);
    wrap(&der, from, 0x30);
    from = der.size;
    put_element(&der, 0x06, "\x55\x04\x03");
    put_element(&der, 0x0c, name);
    for (const uint8_t *tag = (const uint8_t *)"\x30\x31\x30"; *tag != 0; tag++) {
        wrap(&der, from, *tag);
    }
    from = der.size;
    put_element(&der, 0x06, "\x55\x1d\x11");
    size_t names = der.size;
    hg_put(&der, hg_text(uri));
    for (const uint8_t *tag = (const uint8_t *)"\x86\x30\x04"; *tag != 0; tag++) {
        wrap(&der, names, *tag);
    }
    for (const uint8_t *tag = (const uint8_t *)"\x30\x30\xa3"; *tag != 0; tag++) {
        wrap(&der, from, *tag);
    }
    wrap(&der, 0, 0x30);
    wrap(&der, 0, 0x30);
    CHECK(!der.overrun);
    return hg_written(&der);
}

hg_bytes own_certificate(uint8_t out[512], unsigned renewals) {
    char uri[200];
    unsigned long date = FIRST_DATE + (unsigned long)(renewals > 0 ? w.now / HG_SECOND + renewals : 0);
    (void)snprintf(uri, sizeof uri,
                   "harrowgate://c1/v1/gateway?issued=%lu000000000&renewed=%lu000000000&topic=t",
                   (unsigned long)FIRST_DATE, date);
    return make_certificate(out, "meter", uri, renewals > 0 ? (unsigned)(w.now / (30 * DAY)) + 1 : 0);
}

static const hg_chain *certificates(void *context) {
    (void)context;
    return &credential;
}

static size_t signing_request(void *context, uint8_t *out, size_t capacity) {
    (void)context;
    memset(out, 'r', capacity / 4);
    return capacity / 4;
}

static bool certificates_replace(void *context, const hg_chain *chain) {
    hg_output out = hg_output_to(own, sizeof own);
    (void)context;
    hg_put(&out, chain->certificates[0]);
    if (!out.overrun) {
        credential.certificates[0] = hg_written(&out);
        w.renewals++;
    }
    return !out.overrun;
}

hg_platform boot_platform(bool clock_kept) {
    hg_platform platform = {.now_ms = now_ms,
                            .clock_kept = clock_kept,
                            .random = random_bytes,
                            .sha256 = toy_sha256,
                            .gcm_seal = toy_seal,
                            .gcm_open = toy_open,
                            .certificates = certificates,
                            .signing_request = signing_request,
                            .certificates_replace = certificates_replace};
    w.boot_time = clock_kept ? 0 : w.now;
    add_flash(&platform);
    add_network(&platform);
    return platform;
}

void reset_world(uint64_t seed) {
    memset(&w, 0, sizeof w);
    w.seed = seed;

    credential = (hg_chain){{own_certificate(own, 0), hg_text("authority")}, 2};
    reset_flash();
    reset_network();
    reset_cluster();
    reset_edges();
}
