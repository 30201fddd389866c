/* Little-endian numbers in buffers. Neither cursor leaves its buffer: it notes the overrun instead. */
#ifndef HG_BYTES_H
#define HG_BYTES_H

#include "harrowgate.h"

typedef struct {
    hg_bytes rest;
    bool overrun; /* everything read from then on is zero or empty */
} hg_input;

typedef struct {
    uint8_t *data;
    size_t size, capacity;
    bool overrun;
} hg_output;

hg_bytes hg_bytes_of(const void *data, size_t size);
hg_bytes hg_text(const char *text);
bool hg_equal(hg_bytes a, hg_bytes b);

hg_input hg_input_of(hg_bytes bytes);
hg_bytes hg_take(hg_input *in, size_t size);
void hg_take_into(hg_input *in, uint8_t *out, size_t size);
uint64_t hg_take_number(hg_input *in, size_t size);
uint8_t hg_take_u8(hg_input *in);
uint16_t hg_take_u16(hg_input *in);
uint32_t hg_take_u32(hg_input *in);
uint64_t hg_take_u64(hg_input *in);
hg_bytes hg_take_text(hg_input *in); /* after a byte for its length */

hg_output hg_output_to(uint8_t *data, size_t capacity);
void hg_put(hg_output *out, hg_bytes bytes);
void hg_put_number(hg_output *out, uint64_t number, size_t size);
void hg_put_text(hg_output *out, hg_bytes text);
hg_bytes hg_written(const hg_output *out);

uint64_t hg_number_at(const uint8_t *data, size_t size);
void hg_set_number(uint8_t *data, uint64_t number, size_t size);

/* CRC-32 as in zlib. Begin with 0. */
uint32_t hg_crc32(uint32_t crc, hg_bytes bytes);

static inline uint64_t hg_min(uint64_t a, uint64_t b) {
    return a < b ? a : b;
}

static inline uint64_t hg_max(uint64_t a, uint64_t b) {
    return a > b ? a : b;
}

#endif
