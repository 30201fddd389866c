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

hg_bytes hg_text(const char *text);
bool hg_equal(hg_bytes a, hg_bytes b);
bool hg_is_text(hg_bytes bytes, const char *text);
void hg_copy_id(uint8_t *to, const uint8_t *from);

hg_bytes hg_take(hg_input *in, size_t size);
hg_input hg_take_part(hg_input *in, size_t size);
void hg_skip(hg_input *in, size_t size);
void hg_take_into(hg_input *in, uint8_t *out, size_t size);
uint64_t hg_take_number(hg_input *in, size_t size);
uint8_t hg_take_u8(hg_input *in);
uint16_t hg_take_u16(hg_input *in);
uint32_t hg_take_u32(hg_input *in);
uint64_t hg_take_u64(hg_input *in);
hg_bytes hg_take_text(hg_input *in); /* after a byte for its length */

hg_output hg_output_to(uint8_t *data, size_t capacity);
void hg_put(hg_output *out, hg_bytes bytes);
void hg_put_from(hg_output *out, const uint8_t *data, size_t size);
void hg_put_string(hg_output *out, const char *text);
void hg_put_number(hg_output *out, size_t size, uint64_t number);
/* These write the number's lowest bits. */
void hg_put_u8(hg_output *out, size_t number);
void hg_put_u16(hg_output *out, size_t number);
void hg_put_u32(hg_output *out, size_t number);
void hg_put_u64(hg_output *out, uint64_t number);
void hg_put_text(hg_output *out, hg_bytes text);

uint64_t hg_number_at(const uint8_t *data, size_t size);
uint32_t hg_u32_at(const uint8_t *data);
void hg_set_number(uint8_t *data, size_t size, uint64_t number);

/* A 32-bit processor has no such instruction, and its compiler's fast helper is ten times as large. */
uint64_t hg_divide(uint64_t number, uint32_t divisor);

uint64_t hg_max(uint64_t a, uint64_t b);
uint32_t hg_clamp(uint32_t value, uint32_t least, uint32_t most);

/* The first eight bytes of a SHA-256. */
uint64_t hg_short_hash(const hg_platform *platform, hg_bytes data);
/* CRC-32 as in zlib. Begin with 0. */
uint32_t hg_crc32(uint32_t crc, hg_bytes bytes);

static inline hg_bytes hg_bytes_of(const void *data, size_t size) {
    return (hg_bytes){data, size};
}

static inline hg_input hg_input_of(hg_bytes bytes) {
    return (hg_input){bytes, false};
}

static inline hg_bytes hg_written(const hg_output *out) {
    return hg_bytes_of(out->data, out->size);
}

static inline uint32_t hg_at_least(uint32_t value, uint32_t least) {
    return value > least ? value : least;
}

static inline uint32_t hg_at_most(uint32_t value, uint32_t most) {
    return value < most ? value : most;
}

static inline uint64_t hg_min(uint64_t a, uint64_t b) {
    return a < b ? a : b;
}

#endif
