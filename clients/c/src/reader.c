/* Fetches commands one at a time, and hands each out at most once.
 *
 * Before a command is handed out, its commit number is saved as reader.handed. When the device is done with
 * it, the place after it is saved. A record at or below handed that comes again, after a power cut between
 * the two or because the cluster has gone back in time, is reported as doubtful and never as a command.
 *
 * The place moves only with the records that are read, or by hg_reader_opened. */
#include "client.h"

enum {
    IDS_IN_A_MILLISECOND = 256,
    SLOW_TIMER = 5000 /* the timer may lose one part in so many */
};

bool hg_reader_is_on(const hg_client *c) {
    return c->config.command_prefix != NULL;
}

/* A request's id also tells when it was sent, from which a record's life counts. */
uint64_t hg_reader_next_id(hg_client *c) {
    c->reader.last_id = hg_max(c->reader.last_id + 1, c->now * IDS_IN_A_MILLISECOND);
    return c->reader.last_id;
}

void hg_reader_resume(hg_client *c) {
    hg_reader *r = &c->reader;
    if (!hg_reader_is_on(c)) {
        return;
    }
    uint32_t subject = hg_crc32(hg_crc32(0, c->prefix), c->position_name);
    if (r->subject != subject) {
        *r = (hg_reader){.subject = subject, .handed = r->handed};
    }
    r->newest = r->handed;
}

void hg_reader_hear(hg_client *c, uint64_t newest) {
    c->reader.newest = hg_max(c->reader.newest, newest);
}

void hg_reader_look(hg_client *c) {
    c->reader.newest = HG_NEWEST_UNKNOWN;
}

static bool is_fetching(const hg_client *c) {
    return c->link.errands[HG_ERRAND_FETCH].active;
}

static bool is_at_rest(const hg_client *c) {
    return c->reader.made != 0 && c->reader.holding == HG_EVENT_NONE && !is_fetching(c);
}

bool hg_reader_is_caught_up(const hg_client *c) {
    return is_at_rest(c) && c->reader.newest <= c->reader.place.commit;
}

void hg_reader_refused(hg_client *c, hg_status cause) {
    hg_errand_stop(c, HG_ERRAND_FETCH);
    hg_errand_stop(c, HG_ERRAND_POSITION);
    hg_reader_look(c);
    c->reader.resume_at = hg_after(c, HG_HOUR);
    hg_report(c, cause);
}

void hg_reader_tend(hg_client *c) {
    hg_reader *r = &c->reader;
    if (!hg_reader_is_on(c) || !hg_is_due(c, r->resume_at)) {
        return;
    }
    hg_position_tend(c);
    if (is_at_rest(c) && r->newest > r->place.commit) {
        r->newest = 0;
        r->first_id = hg_reader_next_id(c);
        hg_errand_start(c, HG_ERRAND_FETCH, false);
    }
    if (r->unsaved && is_at_rest(c) && !hg_link_any(c, HG_KEEPS_AWAKE)) {
        hg_save(c);
    }
}

/* Notes that the commands in a range may not have been run, so that no advance calls them delivered. */
static void withhold(hg_reader *r, uint64_t after, uint64_t through) {
    r->withheld_after = r->withheld_through == 0 ? after : hg_min(r->withheld_after, after);
    r->withheld_through = hg_max(r->withheld_through, through);
}

/* A device without a place goes on from its position, and an earlier life may have run all before that. One
 * that is ahead of its position has lost an advance, and no longer knows what that withheld. */
void hg_reader_opened(hg_client *c, const hg_place *position) {
    hg_reader *r = &c->reader;
    if (r->place.commit == 0) {
        r->place = *position;
        r->handed = hg_max(r->handed, position->commit);
        r->withheld_after = r->withheld_through = 0;
    }
    r->owed = r->place.commit > position->commit;
    if (r->owed) {
        withhold(r, position->commit, r->place.commit);
    }
    hg_reader_look(c);
}

static void take_refusal(hg_client *c, const hg_delivery *d) {
    hg_reader *r = &c->reader;
    if (d->result == HG_RESULT_TRUNCATED) {
        r->place = d->place; /* which accepts the loss */
        r->missed = true;
        r->first_id = hg_reader_next_id(c);
        hg_errand_retry(c, HG_ERRAND_FETCH, 0);
    } else if (d->result == HG_RESULT_INVALID && d->foreign) {
        r->place = (hg_place){0};
        r->missed = true;
        hg_position_forget(c);
    } else if (d->result == HG_RESULT_FORBIDDEN) {
        hg_reader_refused(c, HG_ERR_FORBIDDEN);
    } else {
        hg_errand_refused(c, HG_ERRAND_FETCH);
    }
}

static void hold(hg_client *c, const hg_delivery *d, bool cut, uint64_t expires) {
    hg_reader *r = &c->reader;
    r->command = d->command;
    r->next = d->place;
    r->expires = expires;
    r->reported = r->fetched_again = false;
    r->withheld = true;
    if (d->command.commit <= r->handed) {
        r->holding = HG_EVENT_DOUBTFUL_COMMAND;
    } else if (cut) {
        r->holding = HG_EVENT_OVERSIZED_COMMAND;
    } else if (d->expired) {
        r->holding = HG_EVENT_EXPIRED_COMMAND;
        r->withheld = false; /* the cluster knows */
    } else {
        r->holding = HG_EVENT_COMMAND;
        r->withheld = false;
        r->handed = d->command.commit;
        hg_save(c);
    }
}

static bool take_records(hg_client *c, const hg_delivery *d, bool cut, uint64_t asked_at) {
    hg_reader *r = &c->reader;
    if (d->has_record && (d->command.commit <= r->place.commit || d->command.commit > d->place.commit)) {
        return false;
    }
    hg_errand_stop(c, HG_ERRAND_FETCH);
    r->missed = r->missed || d->released;
    if (!d->caught_up) {
        hg_reader_look(c);
    }
    if (!d->has_record) {
        if (d->place.commit >= r->place.commit) {
            r->place = d->place;
            r->unsaved = true;
        }
        return true;
    }
    uint64_t life = d->life_ms - hg_divide(d->life_ms, SLOW_TIMER);
    uint64_t expires = life < HG_NEVER / 2 ? asked_at + life : HG_NEVER;
    if (!d->expired && c->now >= expires && !r->fetched_again) {
        r->fetched_again = true; /* it may only be that the request was slow on its way */
        hg_reader_look(c);
    } else {
        hold(c, d, cut, expires);
    }
    return true;
}

/* Moves a body into the command buffer, as stream.c reads one into it. */
static hg_bytes keep(hg_client *c, hg_bytes body, bool *cut) {
    hg_output out = hg_output_to(c->config.command_buffer, c->config.command_buffer_size);
    c->stream.to_commands = false; /* any Delivery that is arriving by TLS is now lost */
    if (body.size > out.capacity) {
        *cut = true;
        hg_put_from(&out, body.data, out.capacity - HG_DELIVERY_TAIL);
        body = hg_bytes_of(body.data + body.size - HG_DELIVERY_TAIL, HG_DELIVERY_TAIL);
    }
    hg_put(&out, body);
    return hg_written(&out);
}

bool hg_reader_take(hg_client *c, hg_bytes body, bool cut) {
    hg_delivery d;
    hg_input in = hg_input_of(body);
    uint64_t id = hg_take_u64(&in);
    if (!is_fetching(c) || id < c->reader.first_id || id > c->reader.last_id) {
        return true;
    }
    body = keep(c, body, &cut);
    if (!hg_decode_delivery(body, cut, &d)) {
        return false;
    }
    if (d.result != HG_RESULT_OK) {
        take_refusal(c, &d);
        return true;
    }
    return take_records(c, &d, cut, id / IDS_IN_A_MILLISECOND);
}

void hg_reader_take_brought(hg_client *c, hg_bytes body, uint64_t asked_at) {
    hg_delivery d;
    bool cut = false;
    body = keep(c, body, &cut);
    if (!hg_decode_delivery(body, cut, &d) || d.result != HG_RESULT_OK ||
        !take_records(c, &d, cut, asked_at)) {
        hg_reader_look(c);
    }
}

bool hg_command_expired(hg_client *client) {
    hg_reader *r = &client->reader;
    hg_read_timer(client);
    bool expired = r->holding != HG_EVENT_NONE && client->now >= r->expires;
    r->withheld = r->withheld || expired;
    return expired || r->holding == HG_EVENT_EXPIRED_COMMAND;
}

bool hg_reader_event(hg_client *c, hg_event *event) {
    hg_reader *r = &c->reader;
    if (r->missed) {
        r->missed = false;
        r->unsaved = true;
        event->type = HG_EVENT_COMMANDS_MISSED;
        return true;
    }
    if (r->holding == HG_EVENT_NONE || r->reported) {
        return false;
    }
    if (r->holding != HG_EVENT_EXPIRED_COMMAND && hg_command_expired(c)) {
        r->command.payload.size = 0;
        r->holding = r->holding == HG_EVENT_COMMAND ? HG_EVENT_EXPIRED_COMMAND : r->holding;
    }
    r->reported = true;
    event->type = r->holding;
    event->command = r->command;
    return true;
}

hg_status hg_command_done(hg_client *client) {
    hg_reader *r = &client->reader;
    if (!client->stopped && r->holding != HG_EVENT_NONE && r->reported) {
        hg_read_timer(client);
        if (r->withheld) {
            withhold(r, r->command.commit - 1, r->command.commit);
        }
        r->holding = HG_EVENT_NONE;
        r->place = r->next;
        r->owed = true;
        hg_errand_stop(client, HG_ERRAND_POSITION); /* a new one takes its place */
        hg_save(client);
    }
    return client->stopped ? HG_ERR_FLASH : HG_OK;
}
