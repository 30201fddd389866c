/* Records follow each other in a sector, and each begins at a multiple of HG_FLASH_UNIT:
 *
 *     | 'H' 'G' | version 1 | kind 1 | sequence 4 | body size 4 | CRC 4 | body | CRC 4 | zeros | parity |
 *
 * Little-endian. The first CRC-32 covers the 12 bytes before it, and the second goes on over the body.
 *
 * The parity is one unit, the XOR of the others, and is programmed after them. So it restores any one unit
 * that has decayed, and shows that the record was not torn. Version 0.7.0 steps over it, and left no room for
 * one.
 *
 * Nothing is programmed twice: a record that was torn is stepped over. The present sector is the one with the
 * newest state, and is never erased. So a power cut leaves either the old state or the new.
 *
 * A cell that the power cut left half charged may read well once, and wrongly or not at all the next
 * time. A header that has one hides, when it reads well, whatever lies within its size. So nothing is
 * appended after a bad header. Version 0.7.0 did append there, so the first CHUNK of a record that is not
 * whole may be followed by another.
 *
 * A sector's first save is a state and the pass. Until that has ended it may have such a cell, and nothing
 * has been done on its strength. It is loaded, but the sector before stays the present one.
 *
 * A sector's last unit is its mark. That is programmed once another sector has become the present one, and
 * before anything is done on the strength of that. So while it is erased, no newer state counts.
 *
 * Flash that can be neither read nor restored is stepped over only if it is torn, or is known to be older
 * than a state.
 */
#include "store.h"

#include <string.h>

enum {
    MAGIC = 'H' | 'G' << 8,
    VERSION = 1,
    HEADER = 16,
    CRC = 4,
    UNIT = HG_FLASH_UNIT,
    CHUNK = 64, /* read or programmed at once */
    ERASED = 0xff,
    FIRST_SAVE = 4,     /* its parts: two records, and their parities */
    UNSEEN_SAVES = 1024 /* more sequences than moves that were cut short have taken */
};

/* Without the parity. */
static uint32_t footprint(uint32_t body_size) {
    return (HEADER + body_size + CRC + UNIT - 1) / UNIT * UNIT;
}

static bool is_erased(const uint8_t *bytes, size_t size) {
    while (size > 0 && bytes[size - 1] == ERASED) {
        size--;
    }
    return size == 0;
}

/* Tells whether a unit begins with the header of a record that fits in so many bytes. */
static bool is_header(const uint8_t *unit, uint32_t room) {
    uint32_t size = hg_u32_at(unit + 8);
    return (uint16_t)hg_u32_at(unit) == MAGIC &&
           hg_u32_at(unit + 12) == hg_crc32(0, hg_bytes_of(unit, HEADER - CRC)) && size <= room &&
           footprint(size) <= room;
}

/* Programs bytes in whole units, and reads them back. */
typedef struct {
    const hg_platform *platform;
    uint32_t address;
    size_t filled;
    bool failed;
    uint8_t chunk[CHUNK], parity[UNIT];
} programmer;

static void flush(programmer *p) {
    const hg_platform *platform = p->platform;
    uint8_t found[CHUNK];
    while (p->filled % UNIT != 0) {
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

static void program(programmer *p, const uint8_t *data, size_t size) {
    for (size_t i = 0; i < size; i++) {
        p->chunk[p->filled] = data[i];
        p->parity[p->filled % UNIT] ^= data[i];
        if (++p->filled == CHUNK) {
            flush(p);
        }
    }
}

/* Ends with the parity, and tells whether all is durable. */
static bool finish(programmer *p) {
    const hg_platform *platform = p->platform;
    flush(p);
    program(p, p->parity, UNIT);
    flush(p);
    return !p->failed && (platform->flash_sync == NULL || platform->flash_sync(platform->context));
}

/* If this fails, the sector is worn out, and must not stop the device. */
void hg_store_mark(const hg_platform *platform, uint32_t mark) {
    programmer p = {.platform = platform, .address = mark};
    if (mark != 0) {
        finish(&p);
    }
}

/* One reading of a sector. */
typedef struct {
    const hg_platform *platform;
    bool hides;        /* a read has failed since the newest state, which no torn program explains */
    bool lacks_parity; /* the last one could not be read, and may be a header of version 0.7.0 */
    uint32_t begin;    /* the first unit of the record that is being read, or of what may be one */
    uint32_t limit;    /* its parity, or else the sector's last unit */
    uint32_t next;     /* what follows the last record's parity */
    uint32_t used;     /* so much of the sector may not be programmed */
    uint32_t sequence; /* the highest in any header, or 0 */
    uint32_t state;    /* the sequence of the newest state, or 0 */
    uint32_t parts;    /* records and parities */
    uint32_t mark;     /* the address of the last unit if that is erased, or else 0 */
} scan;

/* Reads within one unit, twice if need be. */
static bool read_flash(const scan *s, uint32_t address, uint8_t *out, size_t size) {
    const hg_platform *platform = s->platform;
    for (int tries = 0; tries < 2 && address / platform->sector_size < platform->sector_count; tries++) {
        if (platform->flash_read(platform->context, address, out, size)) {
            return true;
        }
    }
    return false;
}

static bool is_programmed(const scan *s, uint32_t address) {
    uint8_t unit[UNIT];
    address -= address % UNIT;
    return !read_flash(s, address, unit, UNIT) || !is_erased(unit, UNIT);
}

/* Flash with error correction cannot read a unit that was torn. But then the record's next program never
 * began. */
static void note_unreadable(scan *s, uint32_t address) {
    if (address < s->limit && is_programmed(s, hg_at_most(address + CHUNK, s->limit))) {
        s->hides = true;
    }
}

/* Works out bytes of one unit from the record's others. A header has the record's size, so that one is
 * complete as soon as its CRC fits. */
static bool restore(const scan *s, uint32_t address, uint8_t *out, size_t size) {
    uint8_t other[UNIT];
    memset(out, 0, size);
    for (uint32_t at = s->begin + address % UNIT; at < s->limit + UNIT; at += UNIT) {
        if (at == address) {
            continue;
        }
        if (!read_flash(s, at, other, size)) {
            return false;
        }
        for (size_t i = 0; i < size; i++) {
            out[i] ^= other[i];
        }
        if (address == s->begin && is_header(out, s->limit - address)) {
            return true;
        }
    }
    return address != s->begin;
}

/* Tells whether a body goes on from its header's CRC to the one that follows it. Without a head, it keeps
 * nothing. */
static bool is_whole(scan *s, const hg_extent *body, hg_output *head, hg_output *tail) {
    uint8_t piece[HEADER]; /* the smallest unit */
    uint32_t crc = body->crc;
    s->begin = body->address - HEADER;
    s->limit = s->begin + footprint(body->size);
    for (uint32_t done = 0; done < body->size + CRC; done += sizeof piece) {
        uint32_t address = body->address + done;
        if (address / UNIT + 1 == body->decayed || !read_flash(s, address, piece, sizeof piece)) {
            if (body->decayed == 0) {
                note_unreadable(s, address);
            }
            if (!restore(s, address, piece, sizeof piece)) {
                return false;
            }
        }
        for (uint32_t at = done; at < done + sizeof piece; at++) {
            const uint8_t *byte = &piece[at - done];
            if (at < body->size) {
                crc = hg_crc32(crc, hg_bytes_of(byte, 1));
                if (head != NULL) {
                    hg_put_from(at < head->capacity ? head : tail, byte, 1);
                }
            } else if (at < body->size + CRC) {
                crc ^= (uint32_t)*byte << 8 * (at - body->size);
            }
        }
    }
    return crc == 0;
}

bool hg_store_read(const hg_platform *platform, const hg_extent *body, hg_output *head, hg_output *tail) {
    scan s = {.platform = platform};
    return body->size == 0 || is_whole(&s, body, head, tail);
}

/* Tells whether it is whole. Flash without error correction does not say which unit has decayed, so each is
 * tried. */
static bool take_record(scan *s, uint8_t kind, hg_extent *body, hg_extent newest[HG_RECORD_KINDS]) {
    for (uint32_t unit = body->address / UNIT; !is_whole(s, body, NULL, NULL); body->decayed = ++unit) {
        if (unit == s->limit / UNIT || !is_programmed(s, s->limit)) {
            return false;
        }
    }
    if (body->sequence > newest[kind].sequence) {
        newest[kind] = *body;
    }
    if (kind == HG_RECORD_STATE) {
        s->state = body->sequence;
    }
    return true;
}

/* Takes the record whose header is at an address, and returns where to read on. hid is what scan.hides was
 * before that header was read. */
static uint32_t take_header(scan *s, uint32_t at, const uint8_t *unit, bool hid,
                            hg_extent newest[HG_RECORD_KINDS]) {
    hg_extent body = {.address = at + HEADER,
                      .sequence = hg_u32_at(unit + 4),
                      .size = hg_u32_at(unit + 8),
                      .crc = hg_u32_at(unit + 12)};
    s->parts += at + UNIT == s->next ? FIRST_SAVE : 1; /* version 0.7.0 may have acted on any state */
    s->used = s->next = at + footprint(body.size) + UNIT;
    s->sequence = hg_at_least(s->sequence, body.sequence);
    s->lacks_parity = false;
    if (!take_record(s, unit[3], &body, newest)) {
        return at + UNIT;
    }
    s->hides = hid && unit[3] != HG_RECORD_STATE;
    return s->limit;
}

/* Takes a unit that is no header. */
static void take_other(scan *s, uint32_t at, bool read, bool blank) {
    if (at + UNIT == s->next) {
        s->parts += !blank;
        s->lacks_parity = !read;
    } else if (at >= s->next && !blank) {
        s->used = UINT32_MAX;
        s->hides = s->hides || (s->lacks_parity && at == s->next + CHUNK);
    }
}

static hg_status scan_sector(scan *s, uint32_t sector, hg_extent newest[HG_RECORD_KINDS]) {
    uint32_t start = sector * s->platform->sector_size, end = start + s->platform->sector_size;
    uint32_t begin = start; /* of the last record */
    s->used = s->next = start;
    for (uint32_t at = start; at < end;) {
        uint8_t unit[UNIT];
        bool hid = s->hides, read = read_flash(s, at, unit, UNIT), blank = read && is_erased(unit, UNIT);
        s->begin = at;
        s->limit = (at < s->next ? s->next : end) - UNIT;
        s->mark = blank && at >= s->next ? at : 0;
        if (!read) {
            note_unreadable(s, at);
        }
        if ((read && is_header(unit, end - at)) || (!blank && at == s->next && restore(s, at, unit, UNIT))) {
            if (unit[2] != VERSION || unit[3] >= HG_RECORD_KINDS) {
                return HG_ERR_NEWER_STATE;
            }
            begin = at;
            at = take_header(s, at, unit, hid, newest);
        } else {
            take_other(s, at, read, blank);
            at = hg_at_least(at + UNIT, at >= begin + CHUNK && at < s->next ? s->limit : 0);
        }
    }
    s->used = hg_at_most(s->used, end) - start;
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
        if (s.hides) {
            hiding = hg_at_least(hiding, s.sequence != 0 ? s.sequence : UINT32_MAX);
            s.mark = 0;
        }
        if (s.state != 0 && s.parts >= FIRST_SAVE) {
            uint32_t older = s.mark;
            if (s.state > present) {
                present = s.state;
                older = store->mark;
                store->sector = sector;
                store->used = s.used;
                store->mark = s.mark;
            }
            hg_store_mark(platform, older); /* a power cut has come first */
        }
        store->sequence = hg_at_least(store->sequence, s.sequence);
    }
    const hg_extent *pass = &newest[HG_RECORD_PASS];
    store->pass_misplaced = pass->size == 0 || pass->address / platform->sector_size != store->sector;
    store->goes_by_mark = hiding != 0 && hiding >= present;
    /* A header that reads well on another day must lose to the next save. */
    store->sequence += store->goes_by_mark ? UNSEEN_SAVES : 0;
    store->ends_torn = store->sequence++ > hg_at_least(present, store->pass_misplaced ? 0 : pass->sequence);
    return store->goes_by_mark && store->mark == 0 ? HG_ERR_FLASH : HG_OK;
}

bool hg_store_append(hg_store *store, const hg_platform *platform, hg_record_kind kind, hg_bytes head,
                     hg_bytes tail) {
    uint32_t size = (uint32_t)(head.size + tail.size);
    if (footprint(size) + 2 * UNIT > platform->sector_size - store->used) {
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
    store->used += footprint(size) + UNIT;
    program(&p, header, HEADER);
    program(&p, head.data, head.size);
    program(&p, tail.data, tail.size);
    program(&p, trailer, CRC);
    return finish(&p);
}

bool hg_store_begin_sector(hg_store *store, const hg_platform *platform, uint32_t sector) {
    store->sector = sector;
    store->used = 0;
    store->pass_misplaced = true;
    store->mark = (sector + 1) * platform->sector_size - UNIT;
    return platform->flash_erase(platform->context, sector);
}
