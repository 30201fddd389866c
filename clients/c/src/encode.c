/* The frames that a device sends. */
#include "wire.h"

enum {
    FETCH_HAS_PLACE = 16,
    LISTEN_STANDBY = 2,
    POSITION_OPEN = 1,
    POSITION_ADVANCE = 2,
    POSITION_ADVANCE_PAST_WITHHELD = 7,
    POSITION_HAS_PLACE = 128
};

size_t hg_frame_size(const hg_frame *frame) {
    return frame->head.size + frame->tail.size + frame->padding;
}

static void put_zeros(hg_output *out, size_t count) {
    for (; count > 0; count--) {
        hg_put_u8(out, 0);
    }
}

void hg_put_frame(hg_output *out, const hg_frame *frame, size_t from, size_t size) {
    const hg_bytes parts[] = {hg_written(&frame->head), frame->tail};
    for (size_t i = 0; i < 2; i++) {
        hg_input part = hg_input_of(parts[i]);
        from -= hg_take(&part, (size_t)hg_min(from, part.rest.size)).size;
        hg_bytes wanted = hg_take(&part, (size_t)hg_min(size, part.rest.size));
        hg_put(out, wanted);
        size -= wanted.size;
    }
    put_zeros(out, size);
}

static hg_output *begin(hg_frame *frame, uint8_t type) {
    hg_output *out = &frame->head;
    *out = (hg_output){frame->bytes, 0, sizeof frame->bytes, false};
    frame->tail = hg_bytes_of(NULL, 0);
    frame->padding = 0;
    hg_put_u32(out, 0);
    hg_put_u8(out, HG_WIRE_VERSION);
    hg_put_u8(out, type);
    return out;
}

static void end(hg_frame *frame) {
    hg_set_number(frame->bytes, 4, hg_frame_size(frame) - 4);
}

void hg_encode_empty(hg_frame *frame, uint8_t type) {
    begin(frame, type);
    end(frame);
}

void hg_encode_ping(hg_frame *frame, uint64_t token) {
    hg_output *out = begin(frame, HG_TYPE_PING);
    hg_put_u64(out, token);
    end(frame);
}

/* Takes one character that is not a control, in the shortest form and not a surrogate. */
static bool take_character(hg_input *in) {
    static const uint32_t least[] = {0x20, 0x80, 0x800, 0x10000};
    uint32_t code = hg_take_u8(in);
    if ((code & 0xc0) == 0x80 || code >= 0xf8 || code == 0x7f) {
        return false;
    }
    unsigned further = (unsigned)((code >= 0xc0) + (code >= 0xe0) + (code >= 0xf0));
    code &= 0x7fU >> further;
    for (unsigned i = 0; i < further; i++) {
        uint8_t next = hg_take_u8(in);
        if ((next & 0xc0) != 0x80) {
            return false;
        }
        code = code << 6 | (next & 0x3fU);
    }
    return code >= least[further] && code <= 0x10ffff && (code < 0xd800 || code > 0xdfff);
}

bool hg_is_topic(hg_bytes topic) {
    for (hg_input in = hg_input_of(topic); in.rest.size > 0;) {
        if (!take_character(&in)) {
            return false;
        }
    }
    return topic.size > 0 && topic.size <= HG_MAX_TOPIC;
}

void hg_encode_write(const hg_platform *platform, hg_output *out, hg_bytes topic, hg_bytes payload) {
    size_t start = out->size;
    hg_put_u64(out, 0);
    hg_put_u32(out, payload.size);
    size_t summed = out->size;
    hg_put_text(out, topic);
    hg_put(out, payload);
    if (!out->overrun) {
        hg_bytes content = hg_bytes_of(out->data + summed, out->size - summed);
        hg_set_number(out->data + start, 8, hg_short_hash(platform, content));
    }
}

uint64_t hg_extend_digest(uint64_t digest, uint64_t checksum) {
    uint64_t z = (digest ^ checksum) + 0x9e3779b97f4a7c15U;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9U;
    z = (z ^ z >> 27) * 0x94d049bb133111ebU;
    return z ^ z >> 31;
}

void hg_encode_registration(hg_frame *frame, const hg_registration *registration) {
    hg_output *out = begin(frame, HG_TYPE_SUBMIT);
    unsigned writes = registration->write.size > 0;
    hg_put_u64(out, 0); /* no session */
    hg_put_from(out, registration->nonce, HG_ID_SIZE);
    hg_put_u64(out, registration->since);
    hg_put_u8(out, registration->window);
    hg_put_from(out, registration->finished, HG_ID_SIZE);
    hg_put_u64(out, writes); /* the first request's number */
    hg_put_u8(out, writes);
    frame->tail = registration->write;
    end(frame);
}

static bool is_bare(const hg_place *place) {
    return place->view == 0 && place->accepted == 0;
}

static void put_rest_of_place(hg_output *out, const hg_place *place) {
    if (!is_bare(place)) {
        hg_put_u64(out, place->view);
        hg_put_u64(out, place->accepted);
    }
}

void hg_encode_position(hg_frame *frame, const hg_position *position) {
    hg_output *out = begin(frame, HG_TYPE_POSITION);
    unsigned op = POSITION_ADVANCE;
    if (position->made == HG_MADE_WHENEVER) {
        op = POSITION_OPEN;
    } else if (position->withheld_through != 0) {
        op = POSITION_ADVANCE_PAST_WITHHELD;
    }
    hg_put_u64(out, position->id);
    hg_put_u8(out, is_bare(&position->place) ? op : op | POSITION_HAS_PLACE);
    hg_put_u64(out, position->place.commit);
    hg_put_text(out, position->name);
    hg_put_text(out, position->prefix);
    if (op == POSITION_ADVANCE_PAST_WITHHELD) {
        hg_put_u8(out, 1);
        hg_put_u64(out, position->withheld_after);
        hg_put_u64(out, position->withheld_through);
    }
    put_rest_of_place(out, &position->place);
    if (position->made != 0) {
        hg_put_u64(out, position->made);
    }
    end(frame);
}

static void put_fetch(hg_output *out, uint64_t id, const hg_place *place, hg_bytes prefix) {
    hg_put_u64(out, id);
    hg_put_u64(out, place->commit);
    put_zeros(out, 24); /* until, at least, since */
    hg_put_u32(out, 1); /* limit */
    put_zeros(out, 14); /* max bytes, room, wait, ahead, replica */
    hg_put_u8(out, is_bare(place) ? 0 : FETCH_HAS_PLACE);
    put_rest_of_place(out, place);
    hg_put_text(out, prefix);
}

void hg_encode_fetch(hg_frame *frame, uint64_t id, const hg_place *place, hg_bytes prefix) {
    hg_output *out = begin(frame, HG_TYPE_FETCH);
    put_fetch(out, id, place, prefix);
    end(frame);
}

void hg_encode_collect(hg_frame *frame, uint64_t id, const hg_place *place, hg_bytes prefix) {
    hg_output *out = begin(frame, HG_TYPE_COLLECT);
    hg_put_u16(out, 0);
    put_fetch(out, id, place, prefix);
    hg_set_number(frame->bytes + HG_FRAME_HEADER, 2, out->size - HG_FRAME_HEADER - 2);
    end(frame);
}

void hg_encode_listen(hg_frame *frame, const hg_listen *listen) {
    hg_output *out = begin(frame, listen->leads ? HG_TYPE_AWAIT : HG_TYPE_LISTEN);
    hg_put_u32(out, listen->id);
    hg_put_u64(out, listen->place.commit);
    hg_put_u16(out, listen->seconds);
    hg_put_text(out, listen->prefix);
    hg_put_u8(out, listen->leads ? 0 : LISTEN_STANDBY);
    if (listen->leads) {
        hg_put_u64(out, listen->place.view);
        hg_put_u64(out, listen->place.accepted);
    }
    end(frame);
}

void hg_encode_have(hg_frame *frame, uint32_t id, uint64_t after) {
    hg_output *out = begin(frame, HG_TYPE_HAVE);
    hg_put_u32(out, id);
    hg_put_u64(out, after);
    end(frame);
}

void hg_pad_frame(hg_frame *frame, size_t least_size) {
    if (least_size > frame->head.size) {
        frame->padding = least_size - frame->head.size;
        hg_set_number(frame->bytes, 4, least_size - 4);
    }
}
