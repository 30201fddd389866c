#include "bytes.h"

#include <string.h>

hg_bytes hg_text(const char *text) {
    return hg_bytes_of(text, strlen(text));
}

bool hg_equal(hg_bytes a, hg_bytes b) {
    return a.size == b.size && (a.size == 0 || memcmp(a.data, b.data, a.size) == 0);
}

bool hg_is_text(hg_bytes bytes, const char *text) {
    return hg_equal(bytes, hg_text(text));
}

void hg_copy_id(uint8_t *to, const uint8_t *from) {
    memcpy(to, from, HG_ID_SIZE);
}

uint64_t hg_number_at(const uint8_t *data, size_t size) {
    uint64_t number = 0;
    while (size > 0) {
        number = number << 8 | data[--size];
    }
    return number;
}

uint32_t hg_u32_at(const uint8_t *data) {
    return data[0] | (uint32_t)data[1] << 8 | (uint32_t)data[2] << 16 | (uint32_t)data[3] << 24;
}

void hg_set_number(uint8_t *data, size_t size, uint64_t number) {
    for (size_t i = 0; i < size; i++) {
        data[i] = (uint8_t)number;
        number >>= 8;
    }
}

hg_bytes hg_take(hg_input *in, size_t size) {
    hg_bytes taken = {in->rest.data, 0};
    if (size > in->rest.size) {
        in->overrun = true;
        in->rest.size = 0;
    } else if (size > 0) {
        taken.size = size;
        in->rest.data += size;
        in->rest.size -= size;
    }
    return taken;
}

hg_input hg_take_part(hg_input *in, size_t size) {
    return hg_input_of(hg_take(in, size));
}

void hg_skip(hg_input *in, size_t size) {
    hg_take(in, size);
}

void hg_take_into(hg_input *in, uint8_t *out, size_t size) {
    hg_bytes taken = hg_take(in, size);
    if (taken.size > 0) {
        memcpy(out, taken.data, size);
    } else {
        memset(out, 0, size);
    }
}

uint64_t hg_take_number(hg_input *in, size_t size) {
    hg_bytes taken = hg_take(in, size);
    return hg_number_at(taken.data, taken.size);
}

uint8_t hg_take_u8(hg_input *in) {
    return (uint8_t)hg_take_number(in, 1);
}

uint16_t hg_take_u16(hg_input *in) {
    return (uint16_t)hg_take_number(in, 2);
}

uint32_t hg_take_u32(hg_input *in) {
    return (uint32_t)hg_take_number(in, 4);
}

uint64_t hg_take_u64(hg_input *in) {
    return hg_take_number(in, 8);
}

hg_bytes hg_take_text(hg_input *in) {
    return hg_take(in, hg_take_u8(in));
}

hg_output hg_output_to(uint8_t *data, size_t capacity) {
    return (hg_output){data, 0, capacity, false};
}

void hg_put(hg_output *out, hg_bytes bytes) {
    if (bytes.size > out->capacity - out->size) {
        out->overrun = true;
    } else if (bytes.size > 0) {
        memmove(out->data + out->size, bytes.data, bytes.size);
        out->size += bytes.size;
    }
}

void hg_put_from(hg_output *out, const uint8_t *data, size_t size) {
    hg_put(out, hg_bytes_of(data, size));
}

void hg_put_string(hg_output *out, const char *text) {
    hg_put(out, hg_text(text));
}

void hg_put_number(hg_output *out, size_t size, uint64_t number) {
    uint8_t bytes[8];
    hg_set_number(bytes, size, number);
    hg_put_from(out, bytes, size);
}

void hg_put_u8(hg_output *out, size_t number) {
    hg_put_number(out, 1, number);
}

void hg_put_u16(hg_output *out, size_t number) {
    hg_put_number(out, 2, number);
}

void hg_put_u32(hg_output *out, size_t number) {
    hg_put_number(out, 4, number);
}

void hg_put_u64(hg_output *out, uint64_t number) {
    hg_put_number(out, 8, number);
}

void hg_put_text(hg_output *out, hg_bytes text) {
    hg_put_u8(out, text.size);
    hg_put(out, text);
}

uint64_t hg_divide(uint64_t number, uint32_t divisor) {
    uint64_t rest = 0;
    for (int bit = 0; bit < 64; bit++) { /* the quotient moves in as the number moves out */
        rest = rest << 1 | number >> 63;
        number <<= 1;
        if (rest >= divisor) {
            rest -= divisor;
            number |= 1;
        }
    }
    return number;
}

uint64_t hg_max(uint64_t a, uint64_t b) {
    return a > b ? a : b;
}

uint32_t hg_clamp(uint32_t value, uint32_t least, uint32_t most) {
    value = value < most ? value : most;
    return value > least ? value : least; /* so least wins if the two cross */
}

uint64_t hg_short_hash(const hg_platform *platform, hg_bytes data) {
    uint8_t hash[HG_SHA256_SIZE];
    platform->sha256(platform->context, data, hash);
    return hg_number_at(hash, 8);
}

uint32_t hg_crc32(uint32_t crc, hg_bytes bytes) {
    crc = ~crc;
    for (size_t i = 0; i < bytes.size; i++) {
        crc ^= bytes.data[i];
        for (int bit = 0; bit < 8; bit++) {
            crc = crc >> 1 ^ (crc & 1 ? 0xedb88320U : 0);
        }
    }
    return ~crc;
}
