/* A libFuzzer target. An input's first byte chooses what the rest is: a frame's body, a certificate, its
 * URI, the flash at a boot, or the draws of a story whose edges are hostile. */
#include "../src/text.h"
#include "world.h"

#include <string.h>

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size);

static void decode_body(hg_bytes body) {
    hg_bytes inner, name, value;
    hg_delivery delivery;
    hg_decode_frame(body, &(uint8_t){0}, &inner);
    hg_decode_greeting(body, &(hg_greeting){0});
    hg_decode_ticket(body, &(hg_ticket){0});
    hg_decode_answer(body, &(hg_answer){0});
    hg_decode_positioned(body, &(hg_positioned){0});
    hg_decode_news(body, &(hg_news){0});
    hg_decode_delivery(body, true, &delivery);
    if (hg_decode_delivery(body, false, &delivery)) {
        w.trace = mix(mix(mix(0, delivery.command.topic), delivery.command.sender), delivery.command.payload);
        while (hg_next_header(&delivery.command.headers, &name, &value)) {
            w.trace = mix(mix(0, name), value);
        }
    }
    hg_is_topic(body);
}

static void boot(void) {
    reset_world(0);
    reset_device(HG_WAKE_BY_UDP, true, true);
    device_boot();
}

static void meet_certificate(hg_bytes der) {
    boot();
    hg_trust_edge(&d.client, der);
    hg_trust_renewal(&d.client, &(hg_chain){{der, credential.certificates[1]}, 2}, der);
}

static void meet_uri(hg_bytes text) {
    uint8_t der[512];
    char uri[400] = "harrowgate://c1/v1/edge?issued=5&";
    memcpy(uri + strlen(uri), text.data, (size_t)hg_min(text.size, 300));
    meet_certificate(make_certificate(der, "edge-1", uri, 0));
}

/* Sets a record's checksums right, since a fuzzer would not find them. */
static void boot_from(hg_bytes image) {
    boot();
    hg_config config = d.client.config;
    memcpy(flash, image.data, (size_t)hg_min(image.size, SECTOR));
    for (size_t at = 0; at + 20 < SECTOR && hg_number_at(flash + at + 8, 4) < SECTOR - 20 - at;) {
        size_t size = (size_t)hg_number_at(flash + at + 8, 4);
        uint32_t crc = hg_crc32(0, hg_bytes_of(flash + at, 12));
        hg_set_number(flash + at + 12, 4, crc);
        hg_set_number(flash + at + 16 + size, 4, hg_crc32(crc, hg_bytes_of(flash + at + 16, size)));
        at += (20 + size + HG_FLASH_UNIT - 1) / HG_FLASH_UNIT * HG_FLASH_UNIT;
    }
    if (hg_open(&d.client, &config) == HG_OK) {
        hg_poll(&d.client, &(hg_event){0});
    }
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    hg_input in = hg_input_of(hg_bytes_of(data, size));
    uint8_t kind = hg_take_u8(&in), decoded[64];
    hg_output out = hg_output_to(decoded, sizeof decoded);
    if (kind < 100) {
        decode_body(in.rest);
        hg_bytes encoded;
        hg_take_until(&in, "--", &encoded);
        hg_put_from_base64(&out, encoded);
    } else if (kind < 150) {
        meet_certificate(in.rest);
    } else if (kind < 200) {
        meet_uri(in.rest);
    } else if (kind < 250) {
        boot_from(in.rest);
    } else {
        play_story(kind, hg_bytes_of(data, size), 300);
    }
    return 0;
}
