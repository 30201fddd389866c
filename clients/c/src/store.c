/* Records follow each other in a sector, and each begins at a multiple of HG_FLASH_UNIT:
 *
 *     | 'H' 'G' | version 1 | kind 1 | sequence 4 | body size 4 | CRC 4 | body | CRC 4 | zeros |
 *
 * Little-endian. The first CRC-32 covers the 12 bytes before it, and the second goes on over the body.
 *
 * Nothing is programmed twice: a record that was torn or has decayed is stepped over. The present sector is
 * the one with the newest state, and is never erased. So a power cut leaves either the old state or the new.
 *
 * A cell that the power cut left half charged may read well once, and wrongly or not at all the next
 * time. A header that has one hides, when it reads well, whatever lies within its size. So nothing is
 * appended after a bad header. Version 0.7.0 did append there, so the first CHUNK of a record that is not
 * whole may be followed by another.
 *
 * A sector's first state is followed by the pass in the same save. If it is alone, it may have such a cell,
 * and nothing has been done on its strength. It is loaded, but the sector before stays the present one.
 *
 * A sector's last unit is its mark. That is programmed once the next sector has been erased, and before
 * anything is saved there. So while it is erased, no other sector has a newer state.
 *
 * Flash that cannot be read is stepped over only if it is torn, or is known to be older than a state.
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

/* One reading of a sector. */
typedef struct {
    const hg_platform *platform;
    uint32_t limit;    /* the end of the record that is being read, or else of the sector */
    uint32_t used;     /* so much of the sector may not be programmed */
    uint32_t sequence; /* the highest in any header, or 0 */
    uint32_t state;    /* the sequence of the newest state, or 0 */
    bool alone;        /* nothing follows the first record */
    bool hides;        /* a read has failed since the newest state, which no torn program explains */
    bool unmarked;     /* the last unit is erased */
} scan;

/* Reads within one unit, twice if need be. Flash with error correction cannot read a unit that was torn. But
 * then the record's next program never began. */
static bool read_flash(scan *s, uint32_t address, uint8_t *out, size_t size) {
    const hg_platform *platform = s->platform;
    for (int tries = 0; tries < 2; tries++) {
        if (platform->flash_read(platform->context, address, out, size)) {
            return true;
        }
    }
    if (address + CHUNK < s->limit &&
        !(platform->flash_read(platform->context, address + CHUNK, out, size) && is_erased(out, size))) {
        s->hides = true;
    }
    return false;
}

/* Tells whether a body goes on from its header's CRC to the one that follows it. Without a head, it keeps
 * nothing. */
static bool is_whole(scan *s, const hg_extent *body, hg_output *head, hg_output *tail) {
    uint8_t piece[HEADER]; /* the smallest unit */
    uint32_t crc = body->crc;
    for (uint32_t done = 0; done < body->size; done += sizeof piece) {
        size_t size = hg_at_most(body->size - done, sizeof piece);
        if (!read_flash(s, body->address + done, piece, size)) {
            return false;
        }
        crc = hg_crc32(crc, hg_bytes_of(piece, size));
        if (head != NULL) {
            hg_put_from(done < head->capacity ? head : tail, piece, size);
        }
    }
    return read_flash(s, body->address + body->size, piece, CRC) && hg_number_at(piece, CRC) == crc;
}

bool hg_store_read(const hg_platform *platform, const hg_extent *body, hg_output *head, hg_output *tail) {
    scan s = {.platform = platform};
    return body->size == 0 || is_whole(&s, body, head, tail);
}

/* Tells whether a unit begins with the header of a record that fits in so many bytes. */
static bool is_header(const uint8_t *unit, uint32_t room) {
    uint32_t size = (uint32_t)hg_number_at(unit + 8, 4);
    return hg_number_at(unit, 2) == MAGIC &&
           hg_number_at(unit + 12, CRC) == hg_crc32(0, hg_bytes_of(unit, HEADER - CRC)) && size <= room &&
           footprint(size) <= room;
}

/* Tells whether it is whole. */
static bool take_record(scan *s, uint8_t kind, const hg_extent *body, hg_extent newest[HG_RECORD_KINDS]) {
    bool whole = is_whole(s, body, NULL, NULL);
    if (whole && body->sequence > newest[kind].sequence) {
        newest[kind] = *body;
    }
    if (whole && kind == HG_RECORD_STATE) {
        s->state = body->sequence;
        s->hides = false;
    }
    return whole;
}

static hg_status scan_sector(scan *s, uint32_t sector, hg_extent newest[HG_RECORD_KINDS]) {
    uint32_t sector_size = s->platform->sector_size, start = sector * sector_size;
    uint32_t begin = 0, end = 0; /* of the last record */
    for (uint32_t at = 0; at < sector_size;) {
        uint8_t unit[HG_FLASH_UNIT];
        s->limit = start + (at < end ? end : sector_size);
        bool read = read_flash(s, start + at, unit, sizeof unit), whole = false;
        s->unmarked = at >= end && read && is_erased(unit, sizeof unit);
        if (read && is_header(unit, sector_size - at)) {
            uint8_t kind = unit[3];
            hg_extent body = {.address = start + at + HEADER,
                              .sequence = (uint32_t)hg_number_at(unit + 4, 4),
                              .size = (uint32_t)hg_number_at(unit + 8, 4),
                              .crc = (uint32_t)hg_number_at(unit + 12, CRC)};
            if (unit[2] != VERSION || kind >= HG_RECORD_KINDS) {
                return HG_ERR_NEWER_STATE;
            }
            begin = at;
            s->used = end = at + footprint(body.size);
            s->limit = start + end;
            s->sequence = hg_at_least(s->sequence, body.sequence);
            whole = take_record(s, kind, &body, newest);
        } else if (at >= end && !s->unmarked) {
            s->used = sector_size;
        }
        at = whole || (at >= begin + CHUNK && at < end) ? end : at + HG_FLASH_UNIT;
    }
    s->alone = begin == 0 && s->used == end;
    return HG_OK;
}

hg_status hg_store_scan(hg_store *store, const hg_platform *platform, hg_extent newest[HG_RECORD_KINDS]) {
    uint32_t present = 0; /* the sequence of the present sector's state */
    uint32_t hiding = 0;  /* the highest sequence in a sector that hides something */
    memset(newest, 0, HG_RECORD_KINDS * sizeof *newest);
    /* Without a state, the first save finds no room and so erases sector 0. */
    *store = (hg_store){.sector = platform->sector_count - 1, .used = platform->sector_size};
    for (uint32_t sector = 0; sector < platform->sector_count; sector++) {
        scan s = {.platform = platform};
        hg_status status = scan_sector(&s, sector, newest);
        if (status != HG_OK) {
            return status;
        }
        if (s.state > present && !s.alone) {
            present = s.state;
            store->sector = sector;
            store->used = s.used;
            store->mark = s.unmarked && !s.hides ? (sector + 1) * platform->sector_size - HG_FLASH_UNIT : 0;
        }
        if (s.hides) {
            hiding = hg_at_least(hiding, s.sequence != 0 ? s.sequence : UINT32_MAX);
        }
        store->sequence = hg_at_least(store->sequence, s.sequence);
    }
    hg_extent pass = newest[HG_RECORD_PASS];
    store->pass_misplaced = pass.size == 0 || pass.address / platform->sector_size != store->sector;
    store->ends_torn = store->sequence > hg_at_least(present, pass.sequence);
    store->sequence++; /* a half-programmed header that reads well on another day must not tie with a later
                          one */
    store->goes_by_mark = hiding != 0 && hiding >= present;
    return store->goes_by_mark && store->mark == 0 ? HG_ERR_FLASH : HG_OK;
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
    if (footprint(size) + HG_FLASH_UNIT > platform->sector_size - store->used) {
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
    hg_put_number(&out, CRC, crc);
    hg_set_number(trailer, CRC, hg_crc32(hg_crc32(crc, head), tail));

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
    if (!platform->flash_erase(platform->context, sector)) {
        return false;
    }
    if (store->mark != 0) { /* if this fails, the sector is worn out, and must not stop the device */
        programmer p = {.platform = platform, .address = store->mark, .filled = HG_FLASH_UNIT};
        flush(&p);
    }
    store->mark = (sector + 1) * platform->sector_size - HG_FLASH_UNIT;
    return true;
}
