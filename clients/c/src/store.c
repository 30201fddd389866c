/* Records follow each other in a sector, and each begins at a multiple of HG_FLASH_UNIT:
 *
 *     | 'H' 'G' | version 1 | kind 1 | sequence 4 | body size 4 | CRC 4 | body | CRC 4 | zeros |
 *
 * Little-endian. The first CRC-32 covers the 12 bytes before it, and the second goes on over the body.
 *
 * Nothing is programmed twice: a record that was torn or has decayed is stepped over. The present sector is
 * the one with the newest state, and is never erased. So a power cut leaves either the old state or the new.
 */
#include "store.h"

#include <string.h>

enum {
    MAGIC = 'H' | 'G' << 8,
    VERSION = 1,
    HEADER = 16,
    CRC = 4,
    CHUNK = 64, /* read or programmed at once */
    ERASED = 0xff
};

static uint32_t footprint(uint32_t body_size) {
    return (HEADER + body_size + CRC + HG_FLASH_UNIT - 1) / HG_FLASH_UNIT * HG_FLASH_UNIT;
}

static bool is_erased(const uint8_t *bytes, size_t size) {
    while (size > 0 && bytes[size - 1] == ERASED) {
        size--;
    }
    return size == 0;
}

/* Tells whether the body at an extent goes on from a CRC to the one that follows it. */
static hg_status check_body(const hg_platform *platform, hg_extent body, uint32_t crc, bool *sound) {
    uint8_t chunk[CHUNK];
    for (uint32_t done = 0; done < body.size; done += CHUNK) {
        size_t size = (size_t)hg_min(CHUNK, body.size - done);
        if (!platform->flash_read(platform->context, body.address + done, chunk, size)) {
            return HG_ERR_FLASH;
        }
        crc = hg_crc32(crc, hg_bytes_of(chunk, size));
    }
    if (!platform->flash_read(platform->context, body.address + body.size, chunk, CRC)) {
        return HG_ERR_FLASH;
    }
    *sound = hg_number_at(chunk, CRC) == crc;
    return HG_OK;
}

/* Notes a sector's records, and how much of it is not erased. */
static hg_status scan_sector(hg_store *store, const hg_platform *platform, uint32_t sector, hg_extent *newest,
                             uint32_t *used) {
    uint32_t start = sector * platform->sector_size;
    *used = 0;
    for (uint32_t at = 0; at < platform->sector_size;) {
        uint8_t unit[HG_FLASH_UNIT];
        if (!platform->flash_read(platform->context, start + at, unit, sizeof unit)) {
            return HG_ERR_FLASH;
        }
        if (is_erased(unit, sizeof unit)) {
            at += HG_FLASH_UNIT;
            continue;
        }
        uint32_t crc = hg_crc32(0, hg_bytes_of(unit, HEADER - CRC));
        uint32_t room = platform->sector_size - at;
        uint8_t kind = unit[3];
        hg_extent body = {.address = start + at + HEADER,
                          .sequence = (uint32_t)hg_number_at(unit + 4, 4),
                          .size = (uint32_t)hg_number_at(unit + 8, 4)};
        if (hg_number_at(unit, 2) != MAGIC || hg_number_at(unit + 12, CRC) != crc || body.size > room ||
            footprint(body.size) > room) {
            *used = at += HG_FLASH_UNIT;
            continue;
        }
        if (unit[2] != VERSION || kind >= HG_RECORD_KINDS) {
            return HG_ERR_NEWER_STATE;
        }
        bool sound = false;
        if (body.sequence > newest[kind].sequence && check_body(platform, body, crc, &sound) != HG_OK) {
            return HG_ERR_FLASH;
        }
        if (sound) {
            newest[kind] = body;
        }
        store->sequence = (uint32_t)hg_max(store->sequence, body.sequence);
        *used = at += footprint(body.size);
    }
    return HG_OK;
}

static bool lies_in(const hg_platform *platform, hg_extent body, uint32_t sector) {
    return body.size > 0 && body.address / platform->sector_size == sector;
}

hg_status hg_store_scan(hg_store *store, const hg_platform *platform, hg_extent newest[HG_RECORD_KINDS]) {
    memset(newest, 0, HG_RECORD_KINDS * sizeof *newest);
    /* Without a state, the first save finds no room and so erases sector 0. */
    *store = (hg_store){.sector = platform->sector_count - 1, .used = platform->sector_size};
    for (uint32_t sector = 0; sector < platform->sector_count; sector++) {
        uint32_t used = 0;
        hg_status status = scan_sector(store, platform, sector, newest, &used);
        if (status != HG_OK) {
            return status;
        }
        if (lies_in(platform, newest[HG_RECORD_STATE], sector)) {
            store->sector = sector;
            store->used = used;
        }
    }
    store->pass_misplaced = !lies_in(platform, newest[HG_RECORD_PASS], store->sector);
    store->sequence++; /* a half-programmed header that reads well on another day must not tie with a later
                          one */
    return HG_OK;
}

/* Programs bytes in whole units, and reads them back. */
typedef struct {
    const hg_platform *platform;
    uint32_t address;
    uint8_t chunk[CHUNK];
    size_t filled;
    bool failed;
} programmer;

static void flush(programmer *p) {
    const hg_platform *platform = p->platform;
    uint8_t found[CHUNK];
    while (p->filled % HG_FLASH_UNIT != 0) {
        p->chunk[p->filled++] = 0;
    }
    if (p->filled > 0 && !p->failed) {
        p->failed =
            !platform->flash_program(platform->context, p->address, hg_bytes_of(p->chunk, p->filled)) ||
            !platform->flash_read(platform->context, p->address, found, p->filled) ||
            memcmp(found, p->chunk, p->filled) != 0;
    }
    p->address += (uint32_t)p->filled;
    p->filled = 0;
}

static void program(programmer *p, hg_bytes bytes) {
    for (size_t i = 0; i < bytes.size; i++) {
        p->chunk[p->filled++] = bytes.data[i];
        if (p->filled == CHUNK) {
            flush(p);
        }
    }
}

bool hg_store_append(hg_store *store, const hg_platform *platform, hg_record_kind kind, hg_bytes head,
                     hg_bytes tail) {
    uint32_t size = (uint32_t)(head.size + tail.size);
    if (footprint(size) > platform->sector_size - store->used) {
        return false;
    }
    uint8_t header[HEADER], trailer[CRC];
    hg_output out = hg_output_to(header, sizeof header);
    hg_put_u16(&out, MAGIC);
    hg_put_u8(&out, VERSION);
    hg_put_u8(&out, kind);
    hg_put_u32(&out, ++store->sequence);
    hg_put_u32(&out, size);
    uint32_t crc = hg_crc32(0, hg_written(&out));
    hg_put_number(&out, crc, CRC);
    hg_set_number(trailer, hg_crc32(hg_crc32(crc, head), tail), CRC);

    programmer p = {.platform = platform, .address = store->sector * platform->sector_size + store->used};
    store->used += footprint(size);
    program(&p, hg_written(&out));
    program(&p, head);
    program(&p, tail);
    program(&p, hg_bytes_of(trailer, CRC));
    flush(&p);
    return !p.failed && (platform->flash_sync == NULL || platform->flash_sync(platform->context));
}

bool hg_store_begin_sector(hg_store *store, const hg_platform *platform, uint32_t sector) {
    store->sector = sector;
    store->used = 0;
    store->pass_misplaced = true;
    return platform->flash_erase(platform->context, sector);
}
