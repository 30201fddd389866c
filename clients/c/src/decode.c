/* The frames that a device receives. Bytes after the last field that it knows are ignored. */
#include "wire.h"

#include <string.h>

enum {
    ANSWER_NONCE = 2,
    ANSWER_KNOWN = 4,
    ANSWER_YIELDED = 16,
    ANSWER_LAST_TAG = 128,

    PART_VOUCHER = 1,
    PART_REFUSED_FOR = 2,
    PART_NEWEST = 4,

    DELIVERY_CAUGHT_UP = 1,
    DELIVERY_RELEASED = 8,
    DELIVERY_FOREIGN = 32,
    DELIVERY_TAIL = 64,
    TAIL_FORETOLD = 4,

    RECORD_LENGTH = (1L << 28) - 1,
    RECORD_HEADERS = 1L << 28,
    RECORD_EXPIRY = 1L << 29,
    RECORD_JUDGEMENT = 1L << 30,
    JUDGED_EXPIRED = 1,

    NEWS_REGISTERED = 1,
    NEWS_SHORT = 8
};

bool hg_decode_frame(hg_bytes frame, uint8_t *type, hg_bytes *body) {
    hg_input in = hg_input_of(frame);
    uint32_t length = hg_take_u32(&in);
    bool whole = length == in.rest.size && hg_take_u8(&in) == HG_WIRE_VERSION;
    *type = hg_take_u8(&in);
    *body = in.rest;
    return whole && !in.overrun;
}

bool hg_decode_greeting(hg_bytes body, hg_greeting *greeting) {
    hg_input in = hg_input_of(body);
    hg_take_into(&in, greeting->cluster, HG_ID_SIZE);
    greeting->commit = hg_take_u64(&in);
    hg_skip(&in, 4); /* the lease */
    bool whole = !in.overrun;
    hg_skip(&in, 1); /* the format */
    greeting->uptime_ms = hg_take_u64(&in);
    return whole && greeting->commit != 0;
}

bool hg_decode_ticket(hg_bytes body, hg_ticket *ticket) {
    hg_input in = hg_input_of(body);
    ticket->date = hg_take_u32(&in);
    ticket->end = hg_take_u32(&in);
    ticket->mark = hg_take_u16(&in);
    ticket->ticket = in.rest;
    return !in.overrun && in.rest.size <= HG_MAX_TICKET;
}

static void take_replies(hg_input *in, hg_answer *answer) {
    uint64_t request = hg_take_u64(in);
    for (unsigned count = hg_take_u8(in); count > 0; count--) {
        hg_input reply = hg_take_part(in, 17);
        if (request++ == 1) {
            answer->reply.result = hg_take_u8(&reply);
            answer->reply.commit = hg_take_u64(&reply);
            answer->reply.offset = hg_take_u64(&reply);
        }
    }
}

bool hg_decode_answer(hg_bytes body, hg_answer *answer) {
    hg_input in = hg_input_of(body);
    memset(answer, 0, sizeof *answer);
    answer->result = hg_take_u8(&in);
    uint8_t flags = hg_take_u8(&in);
    answer->session = hg_take_u64(&in);
    answer->commit = hg_take_u64(&in);
    answer->retry_after_ms = hg_take_u32(&in);
    hg_skip(&in, 8); /* next */
    answer->has_nonce = flags & ANSWER_NONCE;
    if (answer->has_nonce) {
        hg_take_into(&in, answer->nonce, HG_ID_SIZE);
    }
    answer->has_receipt = flags & ANSWER_KNOWN;
    if (answer->has_receipt) {
        answer->receipt.session = hg_take_u64(&in);
        answer->receipt.through = hg_take_u64(&in);
        answer->receipt.refused = hg_take_u16(&in);
        answer->receipt.digest = hg_take_u64(&in);
    }
    hg_skip(&in, flags & ANSWER_YIELDED ? 4 : 0);
    hg_skip(&in, flags & ANSWER_LAST_TAG ? 17 : 0);
    take_replies(&in, answer);
    uint8_t parts = in.rest.size > 0 ? hg_take_u8(&in) : 0;
    answer->voucher_seconds = parts & PART_VOUCHER ? hg_take_u32(&in) : 0;
    answer->refused_for_ms = parts & PART_REFUSED_FOR ? hg_take_u32(&in) : 0;
    answer->newest = parts & PART_NEWEST ? hg_take_u64(&in) : 0;
    return !in.overrun;
}

static void take_record(hg_input *in, bool cut, hg_delivery *delivery) {
    hg_command *command = &delivery->command;
    hg_skip(in, 16); /* time, tag */
    command->commit = hg_take_u64(in);
    if (cut) {
        return;
    }
    hg_skip(in, 24); /* offset, session, request */
    uint32_t length = hg_take_u32(in);
    hg_skip(in, length & RECORD_EXPIRY ? 8 : 0);
    if (length & RECORD_HEADERS) {
        command->headers = hg_take(in, hg_take_u16(in));
    }
    if (length & RECORD_JUDGEMENT) {
        hg_skip(in, 8); /* the date of the expiry */
        delivery->life_ms = hg_take_u64(in);
        delivery->expired = hg_take_u8(in) & JUDGED_EXPIRED;
    }
    command->topic = hg_take_text(in);
    command->sender = hg_take_text(in);
    command->payload = hg_take(in, length & RECORD_LENGTH);
}

bool hg_decode_delivery(hg_bytes body, bool cut, hg_delivery *delivery) {
    hg_input in = hg_input_of(body);
    memset(delivery, 0, sizeof *delivery);
    delivery->life_ms = HG_NEVER;
    delivery->id = hg_take_u64(&in);
    delivery->result = hg_take_u8(&in);
    uint8_t flags = hg_take_u8(&in);
    delivery->caught_up = flags & DELIVERY_CAUGHT_UP;
    delivery->foreign = flags & DELIVERY_FOREIGN;
    delivery->place.commit = hg_take_u64(&in);
    hg_skip(&in, 16); /* floor, head */
    uint32_t count = hg_take_u32(&in);
    size_t tail = flags & DELIVERY_TAIL ? HG_DELIVERY_TAIL : 0;
    if (in.overrun || in.rest.size < tail) {
        return false;
    }
    hg_input records = hg_take_part(&in, in.rest.size - tail);
    delivery->place.view = hg_take_u64(&in);
    delivery->place.accepted = hg_take_u64(&in);
    delivery->released = !(hg_take_u8(&in) & TAIL_FORETOLD) && flags & DELIVERY_RELEASED;
    delivery->has_record = count > 0;
    if (delivery->has_record) {
        take_record(&records, cut, delivery);
    }
    if (count > 1) { /* only one was asked for, so the others will be asked for again */
        delivery->place.commit = delivery->command.commit;
        delivery->caught_up = false;
    }
    return !records.overrun;
}

bool hg_next_header(hg_bytes *headers, hg_bytes *name, hg_bytes *value) {
    hg_input in = hg_input_of(*headers);
    *name = hg_take(&in, hg_take_u16(&in));
    *value = hg_take(&in, hg_take_u16(&in));
    *headers = in.rest;
    return !in.overrun;
}

bool hg_decode_positioned(hg_bytes body, hg_positioned *positioned) {
    hg_input in = hg_input_of(body);
    positioned->id = hg_take_u64(&in);
    positioned->result = hg_take_u8(&in);
    positioned->place.commit = hg_take_u64(&in);
    bool whole = !in.overrun;
    positioned->made = hg_take_u64(&in);
    hg_skip(&in, 1); /* flags */
    positioned->place.view = hg_take_u64(&in);
    positioned->place.accepted = hg_take_u64(&in);
    return whole;
}

bool hg_decode_news(hg_bytes body, hg_news *news) {
    hg_input in = hg_input_of(body);
    news->result = hg_take_u8(&in);
    uint8_t flags = hg_take_u8(&in);
    news->registered = flags & NEWS_REGISTERED;
    news->is_short = flags & NEWS_SHORT;
    news->newest = hg_take_u64(&in);
    return !in.overrun;
}
