/* Checks the library against the vectors in docs/reference, as far as it
 * uses those frames. With WITH_PORT it has the port's cryptography. Without, it leaves out the vectors that
 * need any. */
#include "../src/client.h"
#include "check.h"

#include <string.h>

#ifdef WITH_PORT
#include "../port/posix/port.h"
#endif

const char *checking = "";
static hg_platform platform;
static hg_client client;
static uint8_t buffer[HG_MAX_DATAGRAM];
static hg_bytes next_random;
static unsigned checked;

static hg_bytes body_of(hg_bytes whole, uint8_t wanted) {
    uint8_t type = 0;
    hg_bytes body;
    CHECK(hg_decode_frame(whole, &type, &body) && type == wanted);
    checked++;
    return body;
}

static void expect_frame(const hg_frame *frame, hg_bytes whole) {
    uint8_t bytes[HG_MAX_DATAGRAM];
    hg_output out = hg_output_to(bytes, sizeof bytes);
    hg_put_frame(&out, frame, 0, hg_frame_size(frame));
    CHECK(hg_equal(hg_written(&out), whole));
    checked++;
}

static hg_bytes encode_write(hg_bytes topic, hg_bytes payload) {
    hg_output out = hg_output_to(buffer, sizeof buffer);
    if (topic.size > 0) {
        hg_encode_write(&platform, &out, topic, payload);
    }
    return hg_written(&out);
}

static void checksum(hg_bytes topic, hg_bytes payload, uint64_t wanted) {
    if (platform.sha256 != NULL) {
        CHECK(hg_number_at(encode_write(topic, payload).data, 8) == wanted);
        checked++;
    }
}

static void digest(hg_bytes checksums, uint64_t wanted) {
    uint64_t got = 0;
    for (hg_input in = hg_input_of(checksums); in.rest.size > 0;) {
        got = hg_extend_digest(got, hg_take_u64(&in));
    }
    CHECK(got == wanted);
    checked++;
}

static void registration(hg_bytes whole, hg_bytes nonce, uint64_t since, uint64_t window, hg_bytes finished,
                         hg_bytes topic, hg_bytes payload) {
    if (platform.sha256 != NULL || topic.size == 0) {
        hg_frame frame;
        hg_registration r = {nonce.data, finished.data, since, (uint8_t)window, encode_write(topic, payload)};
        hg_encode_registration(&frame, &r);
        expect_frame(&frame, whole);
    }
}

static hg_answer answer_in(hg_bytes whole) {
    hg_answer a;
    hg_bytes body = body_of(whole, HG_TYPE_ANSWER);
    CHECK(!hg_decode_answer(hg_bytes_of(body.data, body.size - 1), &a) && hg_decode_answer(body, &a));
    return a;
}

static void answer(hg_bytes whole, uint64_t result, uint64_t session, uint64_t commit, uint64_t retry_after,
                   hg_bytes nonce) {
    hg_answer a = answer_in(whole);
    CHECK(a.result == result && a.session == session && a.commit == commit &&
          a.retry_after_ms == retry_after);
    CHECK(hg_equal(hg_bytes_of(a.nonce, HG_ID_SIZE), nonce));
}

static void receipt(hg_bytes whole, uint64_t known, uint64_t session, uint64_t through, uint64_t refused,
                    uint64_t sum) {
    hg_answer a = answer_in(whole);
    CHECK(a.has_receipt == known && a.receipt.session == session && a.receipt.through == through);
    CHECK(a.receipt.refused == refused && a.receipt.digest == sum);
}

static void reply(hg_bytes whole, uint64_t result, uint64_t commit, uint64_t offset) {
    hg_answer a = answer_in(whole);
    CHECK(a.reply.result == result && a.reply.commit == commit && a.reply.offset == offset);
}

static void greeting(hg_bytes whole, hg_bytes cluster, uint64_t commit) {
    hg_greeting g;
    CHECK(hg_decode_greeting(body_of(whole, HG_TYPE_GREETING), &g));
    CHECK(hg_equal(hg_bytes_of(g.cluster, HG_ID_SIZE), cluster) && g.commit == commit && g.uptime_ms == 0);
}

static void ping(hg_bytes whole, uint64_t token) {
    hg_frame frame;
    hg_encode_ping(&frame, token);
    expect_frame(&frame, whole);
}

static void position(hg_bytes whole, uint64_t id, uint64_t commit, uint64_t view, uint64_t accepted,
                     hg_bytes name, hg_bytes prefix) {
    hg_frame frame;
    hg_encode_position(
        &frame, &(hg_position){.id = id, .place = {commit, view, accepted}, .name = name, .prefix = prefix});
    expect_frame(&frame, whole);
}

static void positioned(hg_bytes whole, uint64_t id, uint64_t result, uint64_t commit) {
    hg_positioned p;
    CHECK(hg_decode_positioned(body_of(whole, HG_TYPE_POSITIONED), &p));
    CHECK(p.id == id && p.result == result && p.place.commit == commit);
}

static void record(hg_bytes whole, uint64_t commit, hg_bytes topic, hg_bytes sender, hg_bytes payload) {
    hg_delivery d;
    CHECK(hg_decode_delivery(body_of(whole, HG_TYPE_DELIVERY), false, &d) && d.has_record &&
          d.command.commit == commit);
    CHECK(hg_equal(d.command.topic, topic) && hg_equal(d.command.sender, sender) &&
          hg_equal(d.command.payload, payload));
}

static void delivery(hg_bytes whole, uint64_t id, uint64_t result, uint64_t through, uint64_t view,
                     uint64_t accepted) {
    hg_delivery d;
    CHECK(hg_decode_delivery(body_of(whole, HG_TYPE_DELIVERY), false, &d) && d.id == id &&
          d.result == result);
    CHECK(d.place.commit == through && d.place.view == view && d.place.accepted == accepted);
}

static void await(hg_bytes whole, uint64_t id, uint64_t after, uint64_t view, uint64_t accepted,
                  uint64_t seconds, hg_bytes prefix) {
    hg_frame frame;
    hg_encode_listen(&frame,
                     &(hg_listen){(uint32_t)id, {after, view, accepted}, (uint16_t)seconds, prefix, true});
    expect_frame(&frame, whole);
}

static void have(hg_bytes whole, uint64_t id, uint64_t after) {
    hg_frame frame;
    hg_encode_have(&frame, (uint32_t)id, after);
    expect_frame(&frame, whole);
}

static void news(hg_bytes whole, uint64_t result, uint64_t registered, uint64_t is_short, uint64_t newest) {
    hg_news n;
    CHECK(hg_decode_news(body_of(whole, HG_TYPE_NEWS), &n));
    CHECK(n.result == result && n.registered == registered && n.is_short == is_short && n.newest == newest);
}

static void fixed_random(void *context, uint8_t *out, size_t size) {
    (void)context;
    memcpy(out, next_random.data, size);
}

static void request(hg_bytes whole, hg_bytes keys, hg_bytes ticket, hg_bytes id, uint64_t date,
                    uint64_t mark) {
    if (platform.gcm_seal == NULL) {
        return;
    }
    hg_frame frame;
    platform.random = fixed_random;
    next_random = id;
    client.config.platform = &platform;
    memcpy(client.pass.keys, keys.data, keys.size);
    memcpy(client.pass.ticket, ticket.data, client.pass.ticket_size = (uint16_t)ticket.size);
    client.datagrams.marks[0] = (uint16_t)mark;
    hg_set_date(&client, (uint32_t)date);
    hg_encode_ping(&frame, 42);
    CHECK(hg_equal(hg_datagram_seal(&client, &frame, 0, &client.datagrams.sent[0]), whole));
    checked++;
}

/* Gives the client a datagram with one bit wrong, or none if that is beyond its end. Returns whether it takes
 * the date. */
static bool is_taken(hg_bytes whole, size_t wrong_bit) {
    memcpy(buffer, whole.data, whole.size);
    buffer[wrong_bit / 8] ^= (uint8_t)(1U << wrong_bit % 8);
    hg_set_date(&client, 0);
    hg_datagram_take(&client, buffer, whole.size);
    return hg_date(&client) != 0;
}

static void sealed_reply(hg_bytes whole, uint64_t count, uint64_t date, uint64_t mark) {
    if (platform.gcm_open == NULL) {
        return;
    }
    for (size_t bit = 0; bit < 8 * whole.size; bit++) {
        CHECK(!is_taken(whole, bit));
    }
    client.datagrams.marks[0] = 0;
    CHECK(is_taken(whole, 8 * whole.size) && hg_date(&client) == date && client.datagrams.marks[0] == mark);
    CHECK(client.datagrams.sent[0].replies >> count == 1 && !is_taken(whole, 8 * whole.size));
    checked++;
}

static void hint(hg_bytes whole) {
    if (platform.gcm_open != NULL) {
        CHECK(!client.datagrams.doubted && !is_taken(whole, 8 * whole.size) && client.datagrams.doubted);
        checked++;
    }
}

int main(void) {
#ifdef WITH_PORT
    static hg_posix port;
    port.platform.context = &port;
    CHECK(hg_posix_open_tls(&port));
    platform = port.platform;
#endif
#include "vectors.inc"
    printf("%u checks against the vectors\n", checked);
    return 0;
}
