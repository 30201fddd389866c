#include "bytes.h"

#include <string.h>

hg_bytes hg_text(const char *text) {
    return hg_bytes_of(text, strlen(text));
}

bool hg_equal(hg_bytes a, hg_bytes b) {
    return a.size == b.size && (a.size == 0 || memcmp(a.data, b.data, a.size) == 0);
}

uint64_t hg_number_at(const uint8_t *data, size_t size) {
    uint64_t number = 0;
    while (size > 0) {
        number = number << 8 | data[--size];
    }
    return number;
}

void hg_set_number(uint8_t *data, uint64_t number, size_t size) {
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

void hg_put(hg_output *out, hg_bytes bytes) {
    if (bytes.size > out->capacity - out->size) {
        out->overrun = true;
    } else if (bytes.size > 0) {
        memmove(out->data + out->size, bytes.data, bytes.size);
        out->size += bytes.size;
    }
}

void hg_put_number(hg_output *out, uint64_t number, size_t size) {
    uint8_t bytes[8];
    hg_set_number(bytes, number, size);
    hg_put(out, hg_bytes_of(bytes, size));
}

void hg_put_u8(hg_output *out, size_t number) {
    hg_put_number(out, number, 1);
}

void hg_put_u16(hg_output *out, size_t number) {
    hg_put_number(out, number, 2);
}

void hg_put_u32(hg_output *out, size_t number) {
    hg_put_number(out, number, 4);
}

void hg_put_u64(hg_output *out, uint64_t number) {
    hg_put_number(out, number, 8);
}

void hg_put_text(hg_output *out, hg_bytes text) {
    hg_put_u8(out, text.size);
    hg_put(out, text);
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
