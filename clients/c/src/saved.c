/* What the client keeps in flash. Each record's fields are listed once, for both saving and loading, in
 * code_state and code_pass. They are little-endian, and follow each other without gaps. A pending write
 * follows the state. A later version may add to the end of the pass, where missing fields are 0. Any other
 * change needs another version of store.c's records. */
#include "client.h"
#include "store.h"

#include <string.h>

typedef struct {
    bool loading;
    hg_input in;
    hg_output out;
} coder;

static void code_bytes(coder *k, uint8_t *bytes, size_t size) {
    if (k->loading) {
        hg_take_into(&k->in, bytes, size);
    } else {
        hg_put_from(&k->out, bytes, size);
    }
}

/* Returns the number that is loaded, or the one that it has saved. */
static uint64_t code_number(coder *k, size_t size, uint64_t number) {
    if (k->loading) {
        return hg_take_number(&k->in, size);
    }
    hg_put_number(&k->out, size, number);
    return number;
}

static void code_u64(coder *k, uint64_t *field) {
    *field = code_number(k, 8, *field);
}

static void code_u32(coder *k, uint32_t *field) {
    *field = (uint32_t)code_number(k, 4, *field);
}

static void code_u16(coder *k, uint16_t *field) {
    *field = (uint16_t)code_number(k, 2, *field);
}

static void code_bool(coder *k, bool *field) {
    *field = code_number(k, 1, *field) != 0;
}

enum {
    STATE_SIZE = 208
};

static void code_state(coder *k, hg_client *c, uint64_t *saved_at) {
    hg_writer *w = &c->writer;
    hg_reader *r = &c->reader;
    code_u64(k, &c->owner);
    code_bytes(k, c->cluster, HG_ID_SIZE);
    code_u64(k, &c->seen);
    code_u64(k, saved_at);

    code_u64(k, &c->link.date_offset);
    code_u16(k, &c->link.trip);
    code_bytes(k, &c->link.edge, 1);
    code_bytes(k, &c->link.misses, 1);

    code_u64(k, &w->write.label);
    w->write.outcome = (hg_outcome)code_number(k, 1, w->write.outcome);
    code_bytes(k, &w->write.cause, 1);
    code_u64(k, &w->write.commit);
    code_u64(k, &w->write.offset);
    code_u64(k, &w->write.session);
    code_bytes(k, w->id, sizeof w->id);
    code_bytes(k, w->finished, HG_ID_SIZE);
    code_bytes(k, w->nonce, HG_ID_SIZE);
    code_u64(k, &w->since);
    code_bool(k, &w->bound);
    code_u64(k, &w->next_since);
    code_u64(k, &w->voucher_until);

    code_u32(k, &r->subject);
    code_u64(k, &r->place.commit);
    code_u64(k, &r->place.view);
    code_u64(k, &r->place.accepted);
    code_u64(k, &r->handed);
    code_u64(k, &r->made);
    uint64_t due = code_number(k, 1, (unsigned)r->owed | (unsigned)r->missed << 1);
    r->owed = due & 1;
    r->missed = due & 2;
    code_u64(k, &r->withheld_after);
    code_u64(k, &r->withheld_through);
}

static void code_pass(coder *k, hg_pass *pass) {
    code_bytes(k, pass->cluster, HG_ID_SIZE);
    code_u64(k, &pass->certificate);
    code_bytes(k, pass->keys, sizeof pass->keys);
    code_u32(k, &pass->renew);
    code_u32(k, &pass->end);
    for (size_t i = 0; i < HG_DISTRUSTED; i++) {
        code_u64(k, &pass->replaced[i]);
        code_u32(k, &pass->revoked[i].edge);
        code_u64(k, &pass->revoked[i].before);
    }
    code_u32(k, &pass->rotate_at);
    code_bool(k, &pass->unconfirmed);
    code_u16(k, &pass->ticket_size);
    pass->ticket_size = (uint16_t)hg_min(pass->ticket_size, HG_MAX_TICKET);
    code_bytes(k, pass->ticket, pass->ticket_size);
    if (k->loading || pass->origin != 0) {
        code_u64(k, &pass->origin);
    }
}

static bool append(hg_client *c, hg_record_kind kind) {
    uint8_t head[sizeof(hg_pass)];
    coder k = {.out = hg_output_to(head, sizeof head)};
    hg_bytes write = {c->config.write_buffer, 0};
    if (kind == HG_RECORD_PASS) {
        code_pass(&k, &c->pass);
    } else {
        code_state(&k, c, &c->now);
        write.size = c->writer.write.outcome == HG_PENDING ? c->writer.size : 0;
    }
    return hg_store_append(&c->store, c->config.platform, kind, hg_written(&k.out), write);
}

static bool append_misplaced_pass(hg_client *c) {
    if (c->store.pass_misplaced && append(c, HG_RECORD_PASS)) {
        c->store.pass_misplaced = false;
    }
    return !c->store.pass_misplaced;
}

/* Saves everything in the next sector that works. */
static bool move_on(hg_client *c) {
    const hg_platform *platform = c->config.platform;
    uint32_t from = c->store.sector;
    for (uint32_t step = 1; step < platform->sector_count; step++) {
        if (hg_store_begin_sector(&c->store, platform, (from + step) % platform->sector_count) &&
            append(c, HG_RECORD_STATE) && append_misplaced_pass(c)) {
            return true;
        }
    }
    return false;
}

void hg_save(hg_client *c) {
    if (!c->stopped && !(append(c, HG_RECORD_STATE) && append_misplaced_pass(c)) && !move_on(c)) {
        c->stopped = true;
    }
    c->reader.unsaved = false;
    hg_read_timer(c);
}

void hg_save_pass(hg_client *c) {
    c->store.pass_misplaced = true;
    hg_save(c);
}

/* Reads the start of a record's body into the client's packet. */
static bool begin_loading(hg_client *c, coder *k, hg_extent body) {
    const hg_platform *platform = c->config.platform;
    size_t size = (size_t)hg_min(body.size, sizeof c->packet);
    *k = (coder){.loading = true, .in = hg_input_of(hg_bytes_of(c->packet, size))};
    return size == 0 || platform->flash_read(platform->context, body.address, c->packet, size);
}

static hg_status load_write(hg_client *c, hg_extent state) {
    const hg_platform *platform = c->config.platform;
    if (state.size < STATE_SIZE + HG_WRITE_BUFFER(1)) {
        return HG_ERR_NEWER_STATE;
    }
    c->writer.size = state.size - STATE_SIZE;
    if (c->writer.size > c->config.write_buffer_size) {
        return HG_ERR_TOO_LARGE;
    }
    uint32_t address = state.address + STATE_SIZE;
    return platform->flash_read(platform->context, address, c->config.write_buffer, c->writer.size)
               ? HG_OK
               : HG_ERR_FLASH;
}

hg_status hg_load(hg_client *c) {
    hg_extent newest[HG_RECORD_KINDS];
    hg_status status = hg_store_scan(&c->store, c->config.platform, newest);
    if (status != HG_OK || newest[HG_RECORD_STATE].size == 0) {
        return status;
    }
    coder k;
    uint64_t saved_at = 0;
    if (!begin_loading(c, &k, newest[HG_RECORD_PASS])) {
        return HG_ERR_FLASH;
    }
    code_pass(&k, &c->pass);
    if (!begin_loading(c, &k, newest[HG_RECORD_STATE])) {
        return HG_ERR_FLASH;
    }
    code_state(&k, c, &saved_at);
    if (memcmp(c->pass.cluster, c->cluster, HG_ID_SIZE) != 0) {
        c->pass.ticket_size = 0;
    }
    if (!c->config.platform->clock_kept || c->now < saved_at) {
        if (c->link.date_offset != 0) {
            /* It is no earlier than that. */
            hg_set_date(c, (uint32_t)hg_divide(saved_at + c->link.date_offset, HG_SECOND));
        }
        c->link.date_lags = true;
        c->writer.voucher_until = 0;
    }
    return c->writer.write.outcome == HG_PENDING ? load_write(c, newest[HG_RECORD_STATE]) : HG_OK;
}
