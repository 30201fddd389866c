/* A log of records in flash, which survives a power cut at any moment. The newest record of each kind counts.
 */
#ifndef HG_STORE_H
#define HG_STORE_H

#include "bytes.h"

typedef enum {
    HG_RECORD_STATE,
    HG_RECORD_PASS,
    HG_RECORD_KINDS
} hg_record_kind;

/* Where a record's body lies. Its size is 0 if there is no such record. */
typedef struct {
    uint32_t address, size, sequence;
    uint32_t crc;     /* of the header */
    uint32_t decayed; /* one more than the number of a unit that reads wrongly, or 0 */
} hg_extent;

hg_status hg_store_scan(hg_store *store, const hg_platform *platform, hg_extent newest[HG_RECORD_KINDS]);

/* Reads a body again, and tells whether it is still whole. What fits goes into head, and the rest into tail,
 * if that has room. */
bool hg_store_read(const hg_platform *platform, const hg_extent *body, hg_output *head, hg_output *tail);

/* Appends a record of two parts to the present sector. Returns false if it has no room, or the flash has
 * failed. */
bool hg_store_append(hg_store *store, const hg_platform *platform, hg_record_kind kind, hg_bytes head,
                     hg_bytes tail);

/* Erases a sector, and makes it the present one. The first record in it must be the state. */
bool hg_store_begin_sector(hg_store *store, const hg_platform *platform, uint32_t sector);

/* Marks a sector that was the present one, given its hg_store.mark, once the next has had its first save. */
void hg_store_mark(const hg_platform *platform, uint32_t mark);

#endif
