/* A line is a post's plain TCP connection. After one opening byte it carries sealed datagrams, each behind
 * its length in two bytes. A length of 0 is a check, which the edge echoes. */
#include "client.h"

enum {
    OPENING = 0xd4,
    LENGTH = 2,
    READS_IN_A_POLL = 16
};

int hg_line_send(hg_client *c, hg_post *post, const hg_frame *frame) {
    const hg_platform *platform = c->config.platform;
    if (!post->line_open) {
        post->line_open = true;
        post->line_begun = false;
        post->got = 0;
        if (!platform->tcp_open(platform->context, post->number, post->edge)) {
            return HG_IO_CLOSED;
        }
    }
    size_t size = frame != NULL ? hg_datagram_seal(c, frame, post->edge, &post->sent).size : 0;
    c->packet[0] = OPENING;
    hg_set_number(c->packet + 1, LENGTH, size);
    size_t from = post->line_begun ? 1 : 0;
    int sent = platform->tcp_write(platform->context, post->number,
                                   hg_bytes_of(c->packet + from, HG_LINE_PREFIX + size - from));
    post->line_begun = post->line_begun || sent > 0;
    return sent;
}

/* News fits the post's inbox. A command is read into the client's packet, so it is lost unless all of it has
 * arrived. The edge then follows it with News. */
void hg_line_receive(hg_client *c, hg_post *post) {
    const hg_platform *platform = c->config.platform;
    bool in_packet = post->got <= LENGTH; /* all that has been read of the datagram, if it is a long one */
    for (int i = 0; i < READS_IN_A_POLL; i++) {
        if (!post->line_open || !post->line_begun) {
            return;
        }
        size_t whole = LENGTH + (post->got < LENGTH ? 0 : (size_t)hg_number_at(post->inbox, LENGTH));
        uint8_t *buffer = whole > sizeof post->inbox ? c->packet : post->inbox;
        if (post->got == whole) {
            post->got = 0;
            if (whole == LENGTH) {
                hg_post_echoed(c, post);
            } else if (in_packet || buffer == post->inbox) {
                hg_datagram_take(c, buffer + LENGTH, whole - LENGTH);
            }
            in_packet = true;
            continue;
        }
        int got =
            whole > LENGTH + HG_MAX_DATAGRAM
                ? HG_IO_CLOSED
                : platform->tcp_read(platform->context, post->number, buffer + post->got, whole - post->got);
        if (got < 0) {
            hg_post_fail(c, post);
        }
        if (got <= 0) {
            return;
        }
        post->got = (uint16_t)hg_at_most(post->got + (uint32_t)got, (uint32_t)whole);
    }
    hg_wake_at(c, c->now);
}

void hg_line_close(hg_client *c, hg_post *post) {
    const hg_platform *platform = c->config.platform;
    if (post->line_open) {
        post->line_open = false;
        platform->tcp_close(platform->context, post->number);
    }
}
