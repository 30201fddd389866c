#include "text.h"

#include <string.h>

static const char hex_digits[] = "0123456789abcdef";
static const char base64_digits[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/* Returns -1 for a byte that is none of the digits. */
static int value_of(const char *digits, uint8_t byte) {
    const char *found = byte != 0 ? strchr(digits, byte) : NULL;
    return found != NULL ? (int)(found - digits) : -1;
}

bool hg_take_until(hg_input *in, const char *mark, hg_bytes *before) {
    size_t size = strlen(mark), at = 0;
    while (at + size <= in->rest.size && memcmp(in->rest.data + at, mark, size) != 0) {
        at++;
    }
    *before = hg_take(in, at + size <= in->rest.size ? at : in->rest.size);
    hg_skip(in, size);
    return !in->overrun;
}

bool hg_skip_past(hg_input *in, const char *mark) {
    hg_bytes before;
    return hg_take_until(in, mark, &before);
}

bool hg_contains(hg_bytes text, const char *mark) {
    hg_input in = hg_input_of(text);
    return hg_skip_past(&in, mark);
}

uint64_t hg_take_decimal(hg_input *in) {
    uint64_t number = 0;
    for (uint8_t digit = hg_take_u8(in); digit >= '0' && digit <= '9'; digit = hg_take_u8(in)) {
        number = number * 10 + (uint64_t)(digit - '0');
    }
    return number;
}

uint64_t hg_hex_prefix(hg_bytes text) {
    uint64_t number = 0;
    for (size_t i = 0; i < 16 && i < text.size; i++) {
        number = number << 4 | ((unsigned)value_of(hex_digits, text.data[i]) & 15);
    }
    return number;
}

void hg_put_hex(hg_output *out, hg_bytes bytes) {
    for (size_t i = 0; i < bytes.size; i++) {
        hg_put_u8(out, (uint8_t)hex_digits[bytes.data[i] >> 4]);
        hg_put_u8(out, (uint8_t)hex_digits[bytes.data[i] & 15]);
    }
}

void hg_put_base64(hg_output *out, hg_bytes bytes) {
    for (size_t at = 0; at < bytes.size; at += 3) {
        size_t size = (size_t)hg_min(bytes.size - at, 3);
        uint32_t group = 0;
        for (size_t i = 0; i < 3; i++) {
            group = group << 8 | (i < size ? bytes.data[at + i] : 0);
        }
        for (size_t i = 0; i < 4; i++) {
            hg_put_u8(out, (uint8_t)(i <= size ? base64_digits[group >> (18 - 6 * i) & 63] : '='));
        }
    }
}

void hg_put_from_base64(hg_output *out, hg_bytes text) {
    uint32_t bits = 0;
    unsigned count = 0;
    for (size_t i = 0; i < text.size; i++) {
        int value = value_of(base64_digits, text.data[i]);
        if (text.data[i] == '\\') {
            i++;
        } else if (value >= 0) {
            bits = bits << 6 | (unsigned)value;
            count += 6;
        }
        if (count >= 8) {
            count -= 8;
            hg_put_u8(out, bits >> count);
        }
    }
}
