/* Keeps the device registered at up to three edges, any of which wakes it when a command comes.
 * So two of them may fail unnoticed. One of them is the lead, whose wake-up is the command itself.
 * docs/reference/listening.md has the exchange. */
#include "client.h"

#include <string.h>

enum {
    CHECK_BY_TCP_S = 1200,
    CHECK_BY_UDP_S = 1800,
    LIFE_BY_TCP_S = 12 * 3600,
    LIFE_MARGIN_S = 600, /* by UDP, beyond the next check */
    MOST_REPEATS = 2,
    MOST_HAVES = 4, /* if they were lost, the edge has used up the wake-ups that one registration allows */
    LEAST_PAUSE_MS = 500
};

/* Anybody on the path can forge the answer to a line's check. So a post registers again after this long. */
#define LONGEST_UNSEALED_MS (2 * HG_HOUR)

static bool by_tcp(const hg_client *c) {
    return c->config.wake == HG_WAKE_BY_TCP;
}

unsigned hg_posts_count(const hg_client *c) {
    bool woken = hg_reader_is_on(c) && c->config.wake != HG_WAKE_BY_WRITES;
    return woken ? (unsigned)hg_min(c->config.edge_count, HG_LINES) : 0;
}

static const hg_post *end_of_posts(const hg_client *c) {
    return c->posts + hg_posts_count(c);
}

static unsigned check_seconds(const hg_client *c) {
    if (c->config.check_seconds != 0) {
        return c->config.check_seconds;
    }
    return by_tcp(c) ? CHECK_BY_TCP_S : CHECK_BY_UDP_S;
}

static bool is_standing(const hg_post *post) {
    return post->state == HG_POST_REGISTERED || post->state == HG_POST_CHECKING;
}

static bool any_is_standing(const hg_client *c) {
    for (const hg_post *other = c->posts; other < end_of_posts(c); other++) {
        if (is_standing(other)) {
            return true;
        }
    }
    return false;
}

static bool has_post_at(const hg_client *c, uint8_t edge) {
    for (const hg_post *other = c->posts; other < end_of_posts(c); other++) {
        if (other->edge == edge) {
            return true;
        }
    }
    return false;
}

static void enter(hg_client *c, hg_post *post, hg_post_state state, uint32_t for_ms) {
    post->state = state;
    post->due = hg_after(c, for_ms);
    hg_wake_at(c, post->due);
}

static void register_anew(hg_client *c, hg_post *post) {
    post->spread = false;
    enter(c, post, HG_POST_IDLE, 0);
}

/* Follows any sign that the edge is another than it was, which may be of an older version. */
static void forget_edge(hg_client *c, hg_post *post) {
    post->is_short = false;
    if (c->lead.post == post) {
        c->lead.post = NULL;
    }
}

static bool is_lead_current(const hg_client *c) {
    return hg_reader_is_caught_up(c) && memcmp(&c->lead.place, &c->reader.place, sizeof(hg_place)) == 0;
}

void hg_posts_resume(hg_client *c) {
    uint8_t edge = c->link.edge;
    for (uint8_t i = 0; i < HG_LINES; i++) {
        hg_post *post = &c->posts[i];
        post->number = i;
        post->edge = edge;
        post->failing_since = HG_NEVER;
        edge = hg_edge_after(c, edge);
    }
    c->unwoken.since = HG_NEVER;
}

void hg_posts_restart(hg_client *c) {
    for (hg_post *post = c->posts; post < end_of_posts(c); post++) {
        post->sent.live = false;
        post->spread = false;
        forget_edge(c, post);
        if (post->state != HG_POST_IDLE) {
            enter(c, post, HG_POST_IDLE, 0);
        }
    }
}

void hg_post_fail(hg_client *c, hg_post *post) {
    hg_line_close(c, post);
    forget_edge(c, post);
    c->datagrams.marks[post->edge] = 0; /* it may restart */
    if (post->failing_since == HG_NEVER) {
        post->failing_since = c->now;
        for (hg_post *other = c->posts; other < end_of_posts(c);
             other++) { /* the device's own link may have changed */
            if (other->state == HG_POST_REGISTERED) {
                other->spread = false;
                enter(c, other, HG_POST_REGISTERED, 0);
            }
        }
    }
    uint8_t edge = hg_edge_after(c, post->edge);
    while (edge != post->edge && has_post_at(c, edge)) {
        edge = hg_edge_after(c, edge);
    }
    post->edge = edge;
    post->repeats = 0;
    post->sent.live = false;
    post->state = HG_POST_IDLE;
    /* While another edge answers, the fault is not the link's, and the device should soon have its spare
     * back. */
    uint32_t pause = hg_since(c, post->failing_since) / (any_is_standing(c) ? 32 : 4);
    enter(c, post, HG_POST_IDLE, hg_up_to(c, hg_clamp(pause, LEAST_PAUSE_MS, 5 * HG_MINUTE)));
}

static uint32_t patience(const hg_client *c) {
    uint32_t wait = hg_at_least(2 * hg_link_timeout(c), HG_SECOND);
    return by_tcp(c) ? 5 * wait : wait; /* TCP needs time to connect, and to repeat what is lost */
}

/* Checks are spread over the interval, so that one of them soon notices a link that has died without a word.
 */
static void rest(hg_client *c, hg_post *post) {
    uint32_t every = check_seconds(c) * HG_SECOND;
    if (!post->spread) {
        every = every * (post->number + 1U) / HG_LINES;
    }
    post->spread = true;
    enter(c, post, HG_POST_REGISTERED, every);
}

void hg_post_echoed(hg_client *c, hg_post *post) {
    if (post->state == HG_POST_CHECKING) {
        rest(c, post);
    }
}

/* Returns what hg_line_send does. */
static int send_listen(hg_client *c, hg_post *post, unsigned seconds) {
    const hg_platform *platform = c->config.platform;
    hg_frame frame;
    hg_listen listen = {.id = post->number,
                        .place = c->reader.place,
                        .seconds = (uint16_t)seconds,
                        .prefix = c->prefix,
                        .leads = c->lead.post == post};
    hg_encode_listen(&frame, &listen);
    if (by_tcp(c)) {
        return hg_line_send(c, post, &frame);
    }
    if (listen.leads) {
        hg_datagram_pad(c, &frame);
    }
    platform->udp_send(platform->context, post->edge, hg_datagram_seal(c, &frame, post->edge, &post->sent));
    return 1;
}

void hg_posts_close(hg_client *c) {
    hg_post *lead = c->lead.post;
    c->lead.post = NULL;
    if (lead != NULL && !by_tcp(c)) {
        send_listen(c, lead, 0);
    }
    for (hg_post *post = c->posts; post < c->posts + HG_LINES; post++) {
        hg_line_close(c, post);
    }
}

static void register_post(hg_client *c, hg_post *post) {
    if (c->lead.post == post) {
        c->lead.place = c->reader.place;
    }
    int sent = send_listen(c, post, by_tcp(c) ? LIFE_BY_TCP_S : check_seconds(c) + LIFE_MARGIN_S);
    if (sent < 0) {
        hg_post_fail(c, post);
    } else if (sent > 0 || post->state != HG_POST_DIALLING) {
        enter(c, post, sent > 0 ? HG_POST_ASKING : HG_POST_DIALLING, patience(c));
    }
}

static void time_out(hg_client *c, hg_post *post) {
    if (hg_since(c, post->due) > HG_MINUTE) { /* the device has slept, so the others may be due too */
        post->spread = false;
    }
    if (post->state == HG_POST_REGISTERED && by_tcp(c) && hg_since(c, post->told_at) < LONGEST_UNSEALED_MS) {
        enter(c, post, HG_POST_CHECKING, patience(c));
        if (hg_line_send(c, post, NULL) <= 0) {
            hg_post_fail(c, post);
        }
    } else if (post->state == HG_POST_REGISTERED) {
        post->state = HG_POST_IDLE;
    } else if (!by_tcp(c) && post->failing_since == HG_NEVER && post->repeats < MOST_REPEATS) {
        post->repeats++;
        post->state = HG_POST_IDLE;
    } else {
        hg_post_fail(c, post);
    }
}

static void take_news(hg_client *c, hg_post *post, const hg_news *news) {
    post->told_at = c->now;
    post->haves = 0;
    post->is_short = news->is_short;
    post->failing_since = HG_NEVER;
    if (news->newest > c->reader.place.commit) {
        hg_reader_hear(c, news->newest);
        c->link.edge = post->edge; /* it works, which the others may not */
    }
    if (post->state == HG_POST_ASKING && news->registered) {
        post->repeats = 0;
        rest(c, post);
    } else if (post->state == HG_POST_ASKING) { /* pause if that keeps happening */
        enter(c, post, HG_POST_IDLE, (UINT32_C(50) << post->repeats) - 50);
        post->repeats = (uint8_t)hg_at_most(post->repeats + 1U, 12);
    } else if (post->state != HG_POST_IDLE && !news->registered) {
        register_anew(c, post);
    }
}

/* The other edges hold their wake-ups back for a moment, so that the device can call them off. */
static void call_off_standbys(hg_client *c) {
    for (hg_post *other = c->posts; other < end_of_posts(c) && !by_tcp(c); other++) {
        if (other->state != HG_POST_REGISTERED) {
            continue;
        }
        if (other->haves++ == MOST_HAVES) {
            register_anew(c, other);
        } else if (other->is_short) {
            hg_frame frame;
            hg_encode_have(&frame, other->number, c->reader.next.commit);
            hg_datagram_send(c, &frame, other->edge, HG_PROBE);
        }
    }
}

static void take_command(hg_client *c, hg_post *post, hg_bytes body) {
    bool current = post->state != HG_POST_IDLE && is_lead_current(c);
    c->link.edge = post->edge;
    register_anew(c, post); /* if the command is not taken, registering again will bring news of it */
    if (current) {
        hg_reader_take_brought(c, body, c->now - ((uint32_t)c->now - post->sent.at));
    }
    if (current && c->reader.holding != HG_EVENT_NONE) {
        call_off_standbys(c);
    }
}

void hg_post_take_reply(hg_client *c, hg_post *post, const hg_reply *reply) {
    hg_news news;
    if (reply->kind == HG_REPLY_AGAIN) {
        forget_edge(c, post);
    }
    if (reply->kind == HG_REPLY_AGAIN && post->state == HG_POST_ASKING && post->repeats < MOST_REPEATS) {
        post->repeats++;
        enter(c, post, HG_POST_IDLE, 0);
    } else if (reply->kind != HG_REPLY_FRAME || reply->type == HG_TYPE_HELD) {
        return;
    } else if (reply->type == HG_TYPE_NEWS && hg_decode_news(reply->body, &news) &&
               news.result == HG_RESULT_OK) {
        take_news(c, post, &news);
    } else if (reply->type == HG_TYPE_DELIVERY && c->lead.post == post) {
        take_command(c, post, reply->body);
    } else {
        hg_post_fail(c, post);
    }
}

/* While no edge can wake the device, it reads now and then instead. */
static void read_unwoken(hg_client *c) {
    if (any_is_standing(c) || hg_posts_count(c) == 0) {
        c->unwoken.since = HG_NEVER;
        return;
    }
    if (c->unwoken.since == HG_NEVER) {
        c->unwoken.since = c->now;
    } else if (hg_is_due(c, c->unwoken.read_at)) {
        hg_reader_look(c);
        hg_wake_at(c, c->now);
    } else {
        return;
    }
    uint32_t pause = hg_at_least(hg_since(c, c->unwoken.since) / 4, 5 * HG_SECOND);
    c->unwoken.read_at = hg_after(c, hg_at_most(pause, check_seconds(c) * HG_SECOND));
    hg_wake_at(c, c->unwoken.read_at);
}

void hg_posts_tend(hg_client *c) {
    for (hg_post *post = c->posts; post < end_of_posts(c); post++) {
        if (post->state != HG_POST_IDLE && hg_is_due(c, post->due)) {
            time_out(c, post);
        }
        if (post->state == HG_POST_REGISTERED && post->is_short && hg_reader_is_caught_up(c) &&
            (c->lead.post == NULL || (c->lead.post == post && !is_lead_current(c)))) {
            c->lead.post = post;
            register_anew(c, post);
        }
        bool wanted = post->state == HG_POST_IDLE && hg_reader_is_caught_up(c) && hg_is_due(c, post->due);
        if ((wanted || post->state == HG_POST_DIALLING) && hg_has_ticket(c)) {
            register_post(c, post);
        }
    }
    read_unwoken(c);
}

bool hg_posts_are_busy(const hg_client *c) {
    for (const hg_post *other = c->posts; other < end_of_posts(c); other++) {
        if (other->state != HG_POST_IDLE && other->state != HG_POST_REGISTERED) {
            return true;
        }
    }
    return false;
}
