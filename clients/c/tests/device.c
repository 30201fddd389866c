/* A program on the library, which checks each event against what the cluster knows. */
#include "world.h"

#include <string.h>

device d;
static uint8_t write_buffer[HG_WRITE_BUFFER(LARGEST_WRITE + 1)], command_buffer[HG_COMMAND_BUFFER(2000)];
static uint8_t renewal_buffer[2048];

void reset_device(hg_wake wake, bool listens, bool clock_kept) {
    memset(&d, 0, sizeof d);
    d.wake = wake;
    d.listens = listens;
    d.clock_kept = clock_kept;
}

/* A client whose flash has failed is restarted. */
static void need_flash(hg_status status) {
    if (status == HG_ERR_FLASH && w.faults.bad_flash > 0) {
        longjmp(w.power_cut, 1);
    }
    CHECK(status == HG_OK);
}

static void check_outcome(hg_write write) {
    uint64_t label = write.label;
    CHECK(label == d.taken && (d.outcomes[label] == HG_NO_WRITE || d.outcomes[label] == write.outcome));
    d.outcomes[label] = write.outcome;
    if (w.faults.hostile > 0) {
        return;
    }
    if (write.outcome == HG_STORED) {
        CHECK(w.runs[label] == 1 && (write.commit == w.commits[label] || write.commit == 0));
    } else if (write.outcome == HG_UNKNOWN) {
        CHECK(w.unprovable[label]);
    } else {
        CHECK(w.runs[label] == 0 &&
              (write.outcome == HG_WITHDRAWN || (write.outcome == HG_REFUSED && label % 17 == 0)));
    }
}

void device_boot(void) {
    d.platform = boot_platform(d.clock_kept);
    hg_config config = {.platform = &d.platform,
                        .edge_count = EDGES,
                        .write_buffer = write_buffer,
                        .write_buffer_size = sizeof write_buffer,
                        .command_prefix = d.listens ? "commands/meter/" : NULL,
                        .command_buffer = command_buffer,
                        .command_buffer_size = sizeof command_buffer,
                        .wake = d.wake,
                        .renewal_buffer = renewal_buffer,
                        .renewal_buffer_size = sizeof renewal_buffer};
    memset(write_buffer, 0, sizeof write_buffer);
    need_flash(hg_open(&d.client, &config));
    hg_write last = hg_last_write(&d.client);
    CHECK(last.label == d.taken || last.label == d.published);
    d.published = d.taken = last.label;
    hg_outcome told = d.outcomes[last.label];
    if (last.outcome == HG_PENDING && (weak.reads_badly || weak.flickers) &&
        (told == HG_STORED || told == HG_REFUSED)) {
        d.outcomes[last.label] = HG_NO_WRITE; /* the save of that outcome was cut short */
    } else if (last.outcome == HG_PENDING) {
        CHECK(d.outcomes[last.label] == HG_NO_WRITE);
    } else if (last.outcome != HG_NO_WRITE) {
        check_outcome(last);
    }
}

bool device_is_pending(void) {
    return d.taken > 0 && d.outcomes[d.taken] == HG_NO_WRITE;
}

void device_publish(size_t size) {
    static uint8_t payload[LARGEST_WRITE];
    if (device_is_pending()) {
        CHECK(hg_publish(&d.client, 0, "t", payload, size) == HG_ERR_BUSY);
    } else if (d.taken + 1 < WRITES) {
        hg_set_number(payload, 8, d.published = d.taken + 1);
        w.unprovable[d.published] = d.client.cluster[0] != 0 && d.client.cluster[0] != cluster.id;
        need_flash(hg_publish(&d.client, d.published, "t", payload, size));
        d.taken = d.published;
    }
}

void device_give_up(void) {
    w.unprovable[d.taken] = true;
    need_flash(hg_give_up(&d.client));
}

static void check_command(hg_event_type type, const hg_command *heard) {
    unsigned index = 0;
    while (index < w.command_count && w.commands[index].commit != heard->commit) {
        CHECK(w.commands[index].cancelled ? d.missed > 0 : w.commands[index].reported);
        index++;
    }
    CHECK(index < w.command_count);
    command *c = &w.commands[index];
    c->reported = true;
    d.doubtful += type == HG_EVENT_DOUBTFUL_COMMAND;
    d.expired += type == HG_EVENT_EXPIRED_COMMAND;
    CHECK(type != HG_EVENT_EXPIRED_COMMAND || (c->expires != HG_NEVER && heard->payload.size == 0));
    CHECK(type != HG_EVENT_OVERSIZED_COMMAND || c->size + 33 > 2000); /* with its topic, sender and header */
    if (type == HG_EVENT_DOUBTFUL_COMMAND) {                          /* the program may carry it out */
        d.last_run = (unsigned)hg_max(d.last_run, index + 1);
    }
    if (type != HG_EVENT_COMMAND) {
        return;
    }
    CHECK(index >= d.last_run && w.now < c->expires && heard->payload.size == c->size);
    CHECK(heard->payload.data[c->size - 1] == (uint8_t)(c->commit + c->size - 1));
    d.last_run = index + 1;
    w.now += chance(w.faults.slow_command) ? draw(3000) : 0;
    c->run = !hg_command_expired(&d.client);
    CHECK(!c->run || w.now < c->expires);
}

static void take_command(const hg_event *event) {
    hg_bytes headers = event->command.headers, name, value;
    w.trace = mix(mix(mix(w.trace, event->command.topic), event->command.sender), event->command.payload);
    while (hg_next_header(&headers, &name, &value)) {
        w.trace = mix(mix(w.trace, name), value);
    }
    if (w.faults.hostile == 0) {
        check_command(event->type, &event->command);
    }
    need_flash(hg_command_done(&d.client));
}

void device_run_for(uint64_t ms) {
    unsigned polls = 0; /* at one time */
    for (uint64_t until = w.now + ms, last = w.now; w.now < until; last = w.now) {
        hg_event event;
        need_flash(hg_poll(&d.client, &event));
        if (event.type == HG_EVENT_OUTCOME) {
            check_outcome(event.write);
        } else if (event.type >= HG_EVENT_COMMAND && event.type <= HG_EVENT_OVERSIZED_COMMAND) {
            take_command(&event);
        } else if (event.type == HG_EVENT_COMMANDS_MISSED) {
            d.missed++;
        } else if (event.type == HG_EVENT_TROUBLE) {
            CHECK(w.faults.hostile > 0 || (event.trouble != HG_ERR_PROTOCOL &&
                                           (event.trouble != HG_ERR_UNTRUSTED_EDGE || w.timer_ahead > 0)));
        } else if (event.type == HG_EVENT_NONE) {
            CHECK(event.wake_at != HG_NEVER || !device_is_pending());
            uint64_t timer_lag = w.boot_time - w.timer_ahead;
            wait_until(hg_min(event.wake_at, until - timer_lag) + timer_lag);
        }
        polls = w.now == last ? polls + 1 : 0;
        CHECK(polls < 1000);
    }
}
