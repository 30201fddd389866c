/* NOR flash whose power fails in the middle of anything, and whose cells sometimes do not take. */
#include "world.h"

#include <string.h>

uint8_t flash[SECTORS * SECTOR];

torn_cell weak;
static uint32_t unreadable_sector; /* plus one: its erase was torn, on flash with error correction */

void reset_flash(void) {
    weak = (torn_cell){0};
    unreadable_sector = 0;
    memset(flash, 0xff, sizeof flash);
}

static bool flash_read(void *context, uint32_t address, uint8_t *out, size_t size) {
    (void)context;
    CHECK(address <= sizeof flash && size <= sizeof flash - address);
    if (address / SECTOR + 1 == unreadable_sector) {
        return false;
    }
    memcpy(out, flash + address, size);
    if (weak.bit == 0 || weak.address < address || weak.address - address >= size ||
        !(weak.flickers ? draw(2) : weak.reads_badly)) {
        return true;
    }
    out[weak.address - address] |= weak.bit;
    return !w.faults.error_correction;
}

/* Cuts the power as a program ends, which leaves one cell half charged. */
static void leave_weak(uint32_t address, hg_bytes data) {
    memcpy(flash + address, data.data, data.size);
    for (weak.bit = 0; weak.bit == 0;) {
        size_t at = (size_t)draw(draw(2) ? HG_FLASH_UNIT : data.size);
        weak = (torn_cell){address + (uint32_t)at, (uint8_t)(~data.data[at] & 1U << draw(8)), false, false};
    }
    longjmp(w.power_cut, 1);
}

static bool flash_program(void *context, uint32_t address, hg_bytes data) {
    (void)context;
    CHECK(address % HG_FLASH_UNIT == 0 && data.size % HG_FLASH_UNIT == 0 && data.size > 0);
    CHECK(address < sizeof flash && address / SECTOR == (address + data.size - 1) / SECTOR);
    w.trace = mix(w.trace + address, data);
    if (w.faults.weak_in > 0 && --w.faults.weak_in == 0) {
        leave_weak(address, data);
    }
    size_t whole = chance(w.faults.power_cut) ? (size_t)draw(data.size + 1) : SIZE_MAX;
    for (size_t i = 0; i < data.size; i++) {
        CHECK(flash[address + i] == 0xff);
        if (i < whole) {
            flash[address + i] = data.data[i];
        } else if (i / HG_FLASH_UNIT == whole / HG_FLASH_UNIT) {
            flash[address + i] = (uint8_t)(data.data[i] | draw(256));
        }
    }
    if (whole != SIZE_MAX) {
        longjmp(w.power_cut, 1);
    }
    if (chance(w.faults.bad_flash)) {
        flash[address + draw(data.size)] |= 0x55;
    }
    return true;
}

static bool flash_erase(void *context, uint32_t sector) {
    (void)context;
    CHECK(sector < SECTORS);
    uint8_t *cells = flash + (size_t)sector * SECTOR;
    if (w.faults.erase_spoils) {
        w.faults.erase_spoils = false;
        unreadable_sector = sector + 1;
        longjmp(w.power_cut, 1);
    }
    if (chance(20 * w.faults.power_cut)) {
        for (size_t at = 0; at < SECTOR; at += 256) {
            size_t from = (size_t)draw(256);
            memset(cells + at + from, 0xff, draw(2) ? 256 - from : 0);
        }
        longjmp(w.power_cut, 1);
    }
    if (chance(20 * w.faults.bad_flash)) {
        return false;
    }
    memset(cells, 0xff, SECTOR);
    weak = weak.address / SECTOR == sector ? (torn_cell){0} : weak;
    unreadable_sector = unreadable_sector == sector + 1 ? 0 : unreadable_sector;
    w.erases++;
    return true;
}

static bool flash_sync(void *context) {
    (void)context;
    w.saves++;
    w.now += draw(20);
    return true;
}

void add_flash(hg_platform *platform) {
    platform->sector_size = SECTOR;
    platform->sector_count = 2 + (uint32_t)(d.wake % 2);
    platform->flash_read = flash_read;
    platform->flash_program = flash_program;
    platform->flash_erase = flash_erase;
    platform->flash_sync = flash_sync;
}
