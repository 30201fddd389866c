#ifndef METER_H
#define METER_H

#include "harrowgate_posix.h"

/* options.c */
typedef struct {
    const char *credential, *edges, *state, *topic, *follow;
    hg_wake wake;
    unsigned check_seconds, timeout_seconds, max_line;
    bool resume, complete, hex, json;
} options;

/* Exits with a message unless the arguments are sound. */
options parse_options(int argc, char **argv);

/* lines.c: standard input, read only when that will not wait. */
#define LINE_EXTRA 5 /* a byte-order mark, and CRLF */

typedef struct {
    uint8_t *buffer;
    size_t capacity, start, end;
    bool ended;
    uint64_t number; /* of the last line that was taken, from 1 */
    uint64_t hash;   /* of the topic, and the lines through that one */
} lines;

typedef enum {
    LINE_TAKEN,
    LINE_AWAITED, /* call read_more once standard input can be read */
    LINE_TOO_LONG,
    LINE_NOT_HEX,
    LINE_UNFINISHED,
    LINES_ENDED
} line_result;

uint64_t extend_hash(uint64_t hash, hg_bytes bytes);
bool read_more(lines *in);
line_result take_line(lines *in, const options *o, hg_bytes *line);

/* A write's label has its line's number in the low 32 bits, then EARLIER_FAILURE, then the top of lines.hash.
 */
#define LINE_OF(label) ((label)&UINT32_MAX)
#define EARLIER_FAILURE (UINT64_C(1) << 32) /* an earlier line has not been stored */
#define HASH_BITS (UINT64_MAX << 33)

/* print.c. They return false if standard output has failed. */
const char *outcome_name(hg_outcome outcome);
bool print_write(const options *o, hg_write write);
bool print_command(const options *o, hg_event_type type, const hg_command *command);

#endif
