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
    uint32_t crc; /* of the header */
} hg_extent;

hg_status hg_store_scan(hg_store *store, const hg_platform *platform, hg_extent newest[HG_RECORD_KINDS]);

/* Reads a body again, and tells whether it is still whole. What fits goes into head, whose capacity is a
 * multiple of 16, and the rest into tail, if that has room. */
bool hg_store_read(const hg_platform *platform, const hg_extent *body, hg_output *head, hg_output *tail);

/* Appends a record of two parts to the present sector. Returns false if it has no room, or the flash has
 * failed. */
bool hg_store_append(hg_store *store, const hg_platform *platform, hg_record_kind kind, hg_bytes head,
                     hg_bytes tail);

/* Erases a sector, and makes it the present one. The first record in it must be the state. */
bool hg_store_begin_sector(hg_store *store, const hg_platform *platform, uint32_t sector);

#endif
