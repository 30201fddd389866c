#include "meter.h"

#include <ctype.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* FNV-1a, with the size last, so that it tells where each line ends. */
uint64_t extend_hash(uint64_t hash, hg_bytes bytes) {
    const uint64_t prime = UINT64_C(0x100000001b3), spreader = UINT64_C(0x9e3779b97f4a7c15);
    for (size_t i = 0; i < bytes.size; i++) {
        hash = (hash ^ bytes.data[i]) * prime;
    }
    return (hash + bytes.size + 1) * spreader;
}

bool read_more(lines *in) {
    memmove(in->buffer, in->buffer + in->start, in->end - in->start);
    in->end -= in->start;
    in->start = 0;
    ssize_t got = read(STDIN_FILENO, in->buffer + in->end, in->capacity - in->end);
    in->end += got > 0 ? (size_t)got : 0;
    in->ended = got == 0;
    return got >= 0 || errno == EINTR || errno == EAGAIN;
}

static bool decode_hex(uint8_t *text, size_t *size) {
    for (size_t i = 0; i < *size; i += 2) {
        if (i + 1 == *size || !isxdigit(text[i]) || !isxdigit(text[i + 1])) {
            return false;
        }
        const char digits[] = {(char)text[i], (char)text[i + 1], '\0'};
        text[i / 2] = (uint8_t)strtoul(digits, NULL, 16);
    }
    *size /= 2;
    return true;
}

line_result take_line(lines *in, const options *o, hg_bytes *line) {
    uint8_t *text = in->buffer + in->start;
    size_t size = in->end - in->start;
    const uint8_t *newline = memchr(text, '\n', size);
    if (newline == NULL && size == in->capacity) {
        in->number++;
        return LINE_TOO_LONG;
    }
    if (newline == NULL && (!in->ended || size == 0)) {
        return in->ended ? LINES_ENDED : LINE_AWAITED;
    }
    size = newline != NULL ? (size_t)(newline - text) : size;
    in->start += size + (newline != NULL);
    in->number++;
    if (in->number == 1 && size >= 3 && memcmp(text, "\xef\xbb\xbf", 3) == 0) {
        text += 3;
        size -= 3;
        if (newline == NULL && size == 0) { /* an empty file */
            in->number = 0;
            return LINES_ENDED;
        }
    }
    if (size > 0 && text[size - 1] == '\r') {
        size--;
    }
    if (size > in->capacity - LINE_EXTRA) {
        return LINE_TOO_LONG;
    }
    if (newline == NULL && !o->complete) {
        return LINE_UNFINISHED;
    }
    if (o->hex && !decode_hex(text, &size)) {
        return LINE_NOT_HEX;
    }
    *line = (hg_bytes){text, size};
    in->hash = extend_hash(in->hash, *line);
    return LINE_TAKEN;
}
