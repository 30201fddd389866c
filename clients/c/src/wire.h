/* The frames that a device sends and receives, as docs/reference/protocol.md and listening.md lay them out.
 * Each hg_decode function takes a frame's body, and returns false if that is malformed. */
#ifndef HG_WIRE_H
#define HG_WIRE_H

#include "bytes.h"

#define HG_FRAME_HEADER 6
#define HG_WIRE_VERSION 1
#define HG_MAX_POSITION_NAME 128
#define HG_DELIVERY_TAIL 17
#define HG_MADE_WHENEVER UINT64_MAX

enum {
    HG_TYPE_GREETING = 1,
    HG_TYPE_SUBMIT = 2,
    HG_TYPE_ANSWER = 4,
    HG_TYPE_PING = 5,
    HG_TYPE_PONG = 6,
    HG_TYPE_ERROR = 7,
    HG_TYPE_POSITION = 10,
    HG_TYPE_POSITIONED = 11,
    HG_TYPE_FETCH = 24,
    HG_TYPE_DELIVERY = 25,
    HG_TYPE_HELD = 32,
    HG_TYPE_ASK_TICKET = 33,
    HG_TYPE_TICKET = 34,
    HG_TYPE_CUT_OFF = 35,
    HG_TYPE_WAIT = 36,
    HG_TYPE_PIECE = 37,
    HG_TYPE_DROPPED = 39,
    HG_TYPE_LISTEN = 48,
    HG_TYPE_NEWS = 49,
    HG_TYPE_COLLECT = 50,
    HG_TYPE_TOO_LARGE = 51,
    HG_TYPE_AWAIT = 52,
    HG_TYPE_HAVE = 53
};

enum {
    HG_RESULT_OK = 1,
    HG_RESULT_REGISTERED = 2,
    HG_RESULT_APPLIED = 4,
    HG_RESULT_REFUSED = 5,
    HG_RESULT_REPLAYED = 6,
    HG_RESULT_ALREADY_APPLIED = 7,
    HG_RESULT_CONFLICT = 8,
    HG_RESULT_STALE = 9,
    HG_RESULT_RETRY_LATER = 12,
    HG_RESULT_INVALID = 13,
    HG_RESULT_TRUNCATED = 14,
    HG_RESULT_FORBIDDEN = 15,
    HG_RESULT_NOT_FOUND = 16
};

enum {
    HG_ERROR_ROLE = 4,
    HG_ERROR_REVOKED = 5,
    HG_ERROR_BUSY = 6
};

/* A frame to send: its head, and then a tail that is not copied. The largest head is a Position. */
typedef struct {
    hg_output head; /* into bytes */
    hg_bytes tail;
    size_t padding; /* zeros after the tail */
    uint8_t bytes[64 + HG_MAX_POSITION_NAME + HG_MAX_TOPIC];
} hg_frame;

size_t hg_frame_size(const hg_frame *frame);
/* Appends so many of the frame's bytes, from an offset on. */
void hg_put_frame(hg_output *out, const hg_frame *frame, size_t from, size_t size);
/* Splits a whole frame into its type and body. */
bool hg_decode_frame(hg_bytes frame, uint8_t *type, hg_bytes *body);

bool hg_is_topic(hg_bytes topic);
/* Lays out a write as a Submit carries it. The checksum comes first. */
void hg_encode_write(const hg_platform *platform, hg_output *out, hg_bytes topic, hg_bytes payload);
uint64_t hg_extend_digest(uint64_t digest, uint64_t checksum);

#define HG_WINDOW_OF_ONE_THAT_YIELDS 65

typedef struct {
    const uint8_t *nonce, *finished;
    uint64_t since;
    uint8_t window;
    hg_bytes write; /* empty for none */
} hg_registration;

typedef struct {
    uint64_t id;
    hg_place place;
    hg_bytes name, prefix;
    uint64_t made; /* HG_MADE_WHENEVER makes it an open, and any other an advance */
    uint64_t withheld_after, withheld_through;
} hg_position;

typedef struct {
    uint32_t id;
    hg_place place;
    uint16_t seconds;
    hg_bytes prefix;
    bool leads;
} hg_listen;

void hg_encode_empty(hg_frame *frame, uint8_t type);
void hg_encode_ping(hg_frame *frame, uint64_t token);
void hg_encode_registration(hg_frame *frame, const hg_registration *registration);
void hg_encode_position(hg_frame *frame, const hg_position *position);
/* Both ask for one record, and do not wait.  */
void hg_encode_fetch(hg_frame *frame, uint64_t id, const hg_place *place, hg_bytes prefix);
void hg_encode_collect(hg_frame *frame, uint64_t id, const hg_place *place, hg_bytes prefix);
/* A standby's Listen, or a lead's Await. */
void hg_encode_listen(hg_frame *frame, const hg_listen *listen);
void hg_encode_have(hg_frame *frame, uint32_t id, uint64_t after);
void hg_pad_frame(hg_frame *frame, size_t least_size);

typedef struct {
    uint8_t cluster[HG_ID_SIZE];
    uint64_t commit, uptime_ms;
} hg_greeting;

typedef struct {
    uint32_t date, end;
    uint16_t mark;
    hg_bytes ticket;
} hg_ticket;

typedef struct {
    uint8_t result;
    uint64_t session, commit;
    uint32_t retry_after_ms;
    bool has_nonce, has_receipt;
    uint8_t nonce[HG_ID_SIZE];
    struct {
        uint64_t session, through, digest;
        uint16_t refused;
    } receipt;
    struct {
        uint8_t result; /* 0 if the answer has no reply to request 1 */
        uint64_t commit, offset;
    } reply;
    uint32_t voucher_seconds, refused_for_ms;
    uint64_t newest; /* 0 if the edge cannot tell */
} hg_answer;

typedef struct {
    uint64_t id;
    uint8_t result;
    bool caught_up, foreign;
    bool released; /* it passes over records that the device will never get */
    hg_place place;
    bool has_record; /* the rest is of its first record */
    hg_command command;
    bool expired;
    uint64_t life_ms; /* or HG_NEVER */
} hg_delivery;

typedef struct {
    uint64_t id;
    uint8_t result;
    hg_place place;
    uint64_t made;
} hg_positioned;

typedef struct {
    uint8_t result;
    bool registered, is_short; /* the edge takes Await and Have */
    uint64_t newest;
} hg_news;

bool hg_decode_greeting(hg_bytes body, hg_greeting *greeting);
bool hg_decode_ticket(hg_bytes body, hg_ticket *ticket);
bool hg_decode_answer(hg_bytes body, hg_answer *answer);
/* A body that is cut has lost its middle. Of its record only the commit number is then read. */
bool hg_decode_delivery(hg_bytes body, bool cut, hg_delivery *delivery);
bool hg_decode_positioned(hg_bytes body, hg_positioned *positioned);
bool hg_decode_news(hg_bytes body, hg_news *news);

#endif
