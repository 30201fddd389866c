/* Opening a client, and the loop that drives its parts. */
#include "client.h"

#include <string.h>

enum {
    LEAST_RENEWAL_BUFFER = 2048,
    LONGEST_CHECK_S = 1800
};

void hg_wake_at(hg_client *c, uint64_t time) {
    c->wake_at = hg_min(c->wake_at, time);
}

bool hg_is_due(hg_client *c, uint64_t time) {
    if (time > c->now) {
        hg_wake_at(c, time);
    }
    return time <= c->now;
}

void hg_report(hg_client *c, hg_status trouble) {
    c->trouble = trouble;
}

void hg_read_timer(hg_client *c) {
    const hg_platform *platform = c->config.platform;
    uint64_t before = c->now;
    c->now = hg_max(before, platform->now_ms(platform->context));
    hg_note_step(c, before);
}

uint64_t hg_after(const hg_client *c, uint32_t ms) {
    return c->now + ms;
}

uint32_t hg_since(const hg_client *c, uint64_t time) {
    return time < c->now ? (uint32_t)hg_min(c->now - time, UINT32_MAX) : 0;
}

void hg_random(const hg_client *c, uint8_t *out, size_t size) {
    const hg_platform *platform = c->config.platform;
    platform->random(platform->context, out, size);
}

uint32_t hg_random_below(const hg_client *c, uint32_t limit) {
    uint8_t bytes[4];
    hg_random(c, bytes, sizeof bytes);
    return limit == 0 ? 0 : hg_u32_at(bytes) % limit;
}

uint32_t hg_up_to(const hg_client *c, uint32_t ms) {
    return ms - hg_random_below(c, ms / 2);
}

bool hg_dispatch(hg_client *c, uint8_t type, hg_bytes body) {
    if (type == HG_TYPE_ANSWER) {
        hg_answer answer;
        if (!hg_decode_answer(body, &answer)) {
            return false;
        }
        hg_writer_take(c, &answer);
    } else if (type == HG_TYPE_POSITIONED) {
        hg_positioned positioned;
        if (!hg_decode_positioned(body, &positioned)) {
            return false;
        }
        hg_position_take(c, &positioned);
    } else if (type == HG_TYPE_DELIVERY) {
        return hg_reader_take(c, body, false);
    }
    return true;
}

/* Another cluster that takes this credential has been salvaged from the device's own. It judges the old
 * place. */
void hg_greeted(hg_client *c, const hg_greeting *greeting) {
    c->seen = greeting->commit;
    if (memcmp(c->cluster, greeting->cluster, HG_ID_SIZE) != 0) {
        hg_copy_id(c->cluster, greeting->cluster);
        hg_drop_ticket(c);
        hg_position_forget(c);
        hg_writer_change_cluster(c, greeting->uptime_ms);
    }
}

#define CALL(name) offsetof(hg_platform, name)

static bool has_platform(const hg_platform *platform) {
    static const uint8_t needed[] = {
        CALL(now_ms),     CALL(random),        CALL(sha256),      CALL(gcm_seal),  CALL(gcm_open),
        CALL(flash_read), CALL(flash_program), CALL(flash_erase), CALL(udp_send),  CALL(udp_receive),
        CALL(tls_open),   CALL(tls_read),      CALL(tls_peer),    CALL(tls_write), CALL(tls_export),
        CALL(tls_close),  CALL(certificates)};
    bool has = platform != NULL;
    for (size_t i = 0; has && i < sizeof needed; i++) {
        void (*call)(void);
        memcpy(&call, (const uint8_t *)platform + needed[i], sizeof call);
        has = call != NULL;
    }
    return has;
}

static bool can_write(const hg_config *config) {
    const hg_platform *p = config->platform;
    return config->edge_count >= 1 && config->edge_count <= HG_MAX_EDGES && config->write_buffer != NULL &&
           config->write_buffer_size >= HG_WRITE_BUFFER(1) && p->sector_count >= 2 &&
           p->sector_size % HG_FLASH_UNIT == 0 &&
           p->sector_size >= HG_LEAST_SECTOR((uint64_t)config->write_buffer_size) &&
           (uint64_t)p->sector_size * p->sector_count <= INT32_MAX;
}

/* Tells whether the configuration allows it. */
static bool prepare_to_listen(hg_client *c) {
    const hg_config *config = &c->config;
    const hg_platform *p = config->platform;
    c->prefix = hg_text(config->command_prefix);
    c->position_name = hg_text(config->position_name != NULL ? config->position_name : "commands");
    size_t name = c->position_name.size;
    return c->prefix.size <= HG_MAX_TOPIC && name >= 1 && name <= HG_MAX_POSITION_NAME &&
           config->command_buffer != NULL && config->command_buffer_size >= HG_COMMAND_BUFFER(0) &&
           config->check_seconds <= LONGEST_CHECK_S && (unsigned)config->wake <= HG_WAKE_BY_TCP &&
           (config->wake != HG_WAKE_BY_TCP || (p->tcp_open && p->tcp_write && p->tcp_read && p->tcp_close));
}

static bool can_renew(const hg_config *config) {
    return config->renewal_buffer_size >= LEAST_RENEWAL_BUFFER && config->platform->signing_request &&
           config->platform->certificates_replace;
}

/* A save that the power cut short may read well in one boot and badly in another. Tells whether that could
 * change what this boot sends or says of its write, or of a command that it will call doubtful. A stored or
 * refused write would only be asked about again. */
static bool is_unsettled(const hg_client *c) {
    hg_outcome outcome = c->writer.write.outcome;
    return c->store.ends_torn || outcome == HG_PENDING || outcome == HG_WITHDRAWN || outcome == HG_UNKNOWN ||
           c->reader.handed > c->reader.place.commit;
}

hg_status hg_open(hg_client *client, const hg_config *config) {
    memset(client, 0, sizeof *client);
    client->config = *config;
    client->stopped = true;
    if (!has_platform(config->platform) || !can_write(config) ||
        (hg_reader_is_on(client) && !prepare_to_listen(client)) ||
        (config->renewal_buffer != NULL && !can_renew(config))) {
        return HG_ERR_CONFIG;
    }
    hg_read_timer(client);
    hg_status status = hg_load(client);
    if (status == HG_OK) {
        status = hg_renewal_note_certificate(client);
    }
    if (status == HG_OK) {
        client->stopped = false;
        hg_link_resume(client);
        hg_writer_resume(client);
        hg_reader_resume(client);
        hg_posts_resume(client);
    }
    if (status == HG_OK && is_unsettled(client)) {
        hg_save(client);
        status = client->stopped ? HG_ERR_FLASH : HG_OK;
    }
    return status;
}

void hg_close(hg_client *client) {
    hg_hang_up(client);
    hg_posts_close(client);
    client->stopped = true;
}

static void receive(hg_client *c) {
    hg_datagram_receive(c);
    hg_stream_receive(c);
    for (hg_post *post = c->posts; post < c->posts + HG_LINES; post++) {
        hg_line_receive(c, post);
    }
}

static bool take_event(hg_client *c, hg_event *event) {
    if (c->writer.unreported) {
        c->writer.unreported = false;
        event->type = HG_EVENT_OUTCOME;
        event->write = c->writer.write;
    } else if (c->renewal.unreported) {
        c->renewal.unreported = false;
        event->type = HG_EVENT_RENEWED;
    } else if (c->trouble != HG_OK) {
        event->type = HG_EVENT_TROUBLE;
        event->trouble = c->trouble;
        c->trouble = HG_OK;
    } else {
        return hg_reader_event(c, event);
    }
    return true;
}

hg_status hg_poll(hg_client *client, hg_event *event) {
    *event = (hg_event){.type = HG_EVENT_NONE, .wake_at = HG_NEVER};
    client->wake_at = HG_NEVER;
    if (!client->stopped) {
        hg_read_timer(client);
        receive(client);
        hg_renewal_tend(client);
        hg_reader_tend(client);
        hg_link_tend(client);
        hg_posts_tend(client);
        hg_stream_tend(client);
    }
    if (client->stopped) {
        return HG_ERR_FLASH;
    }
    event->wake_at = take_event(client, event) ? client->now : client->wake_at;
    return HG_OK;
}

bool hg_is_busy(const hg_client *client) {
    return hg_link_any(client, HG_KEEPS_AWAKE) || client->wake_at <= client->now ||
           hg_posts_are_busy(client) ||
           (client->connection.state != HG_TLS_CLOSED && !hg_stream_is_idle(client));
}
