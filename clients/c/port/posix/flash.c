/* A file as two sectors of flash:
 *
 *     | the magic line, padded with zeros to 32 bytes | the id of the boot that last saved | sector 0 |
 * sector 1 |
 *
 * Each byte of a sector is stored inverted. So an erased one is 0, and takes no room on disk until it is
 * used. */
#include "port.h"

#include <ctype.h>
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum {
    BOOT_AT = 32,
    HEADER = 64,
    SECTORS = 2,
    BLOCK = HG_POSIX_BLOCK
};

static const uint8_t magic[HEADER] = "Harrowgate device state 1\n";

static bool write_at(hg_posix *p, size_t offset, const uint8_t *data, size_t size) {
    p->block_size = 0;
    ssize_t written = pwrite(p->state_fd, data, size, (off_t)offset);
    return written == (ssize_t)size ||
           hg_posix_fail(p, "saving the state", strerror(written < 0 ? errno : ENOSPC));
}

/* Makes p->block the one that has a byte of the file. The library reads a few bytes at a time. */
static bool read_block(hg_posix *p, size_t offset) {
    if (offset - p->block_at < p->block_size) {
        return true;
    }
    p->block_at = offset - offset % BLOCK;
    ssize_t got = pread(p->state_fd, p->block, BLOCK, (off_t)p->block_at);
    p->block_size = got < 0 ? 0 : (size_t)got;
    return offset - p->block_at < p->block_size ||
           hg_posix_fail(p, "reading the state", got < 0 ? strerror(errno) : "the file has been cut short");
}

static bool flash_read(void *context, uint32_t address, uint8_t *out, size_t size) {
    hg_posix *p = context;
    for (size_t i = 0, at = HEADER + (size_t)address; i < size; i++, at++) {
        if (!read_block(p, at)) {
            return false;
        }
        out[i] = (uint8_t)~p->block[at - p->block_at];
    }
    return true;
}

static bool flash_program(void *context, uint32_t address, hg_bytes data) {
    hg_posix *p = context;
    uint8_t block[BLOCK];
    p->has_saved = true;
    for (size_t done = 0; done < data.size; done += BLOCK) {
        size_t size = data.size - done < BLOCK ? data.size - done : BLOCK;
        for (size_t i = 0; i < size; i++) {
            block[i] = (uint8_t)~data.data[done + i];
        }
        if (!write_at(p, HEADER + address + done, block, size)) {
            return false;
        }
    }
    return true;
}

static bool flash_sync(void *context) {
    hg_posix *p = context;
    return fdatasync(p->state_fd) == 0 || hg_posix_fail(p, "syncing the state", strerror(errno));
}

static bool flash_erase(void *context, uint32_t sector) {
    static const uint8_t zeros[BLOCK];
    hg_posix *p = context;
    size_t start = HEADER + (size_t)sector * p->platform.sector_size, end = start + p->platform.sector_size;
    for (size_t at = start, size = 0; at < end; at += size) {
        size = end - at < BLOCK - at % BLOCK ? end - at : BLOCK - at % BLOCK;
        bool erased = read_block(p, at + size - 1) && memcmp(p->block + at % BLOCK, zeros, size) == 0;
        if (!erased && !write_at(p, at, zeros, size)) {
            return false;
        }
    }
    return flash_sync(p);
}

/* A file that is empty, or has only a part of its header, was cut short while it was being made. */
static bool is_unfinished(const hg_posix *p, size_t size) {
    uint8_t found[HEADER];
    return size <= HEADER && pread(p->state_fd, found, size, 0) == (ssize_t)size &&
           memcmp(found, magic, size) == 0;
}

/* Linux gives each boot an id of 32 hexadecimal digits. */
static bool read_boot(hg_posix *p) {
    uint8_t text[64];
    int fd = open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC);
    if (fd < 0) {
        return false;
    }
    ssize_t got = read(fd, text, sizeof text);
    close(fd);
    size_t size = 0;
    for (ssize_t i = 0; i < got && size < sizeof p->boot; i++) {
        if (isxdigit(text[i])) {
            p->boot[size++] = text[i];
        }
    }
    return size == sizeof p->boot;
}

/* If this write is lost or torn, the next run only does without its clock. */
void hg_posix_note_boot(hg_posix *p) {
    if (p->has_saved && !p->of_this_boot) {
        p->of_this_boot = write_at(p, BOOT_AT, p->boot, sizeof p->boot);
    }
}

bool hg_posix_open_flash(hg_posix *p, const char *path, uint32_t sector_size) {
    struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
    struct stat status;
    p->state_fd = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (p->state_fd < 0) {
        return hg_posix_fail(p, path, strerror(errno));
    }
    if (fcntl(p->state_fd, F_SETLK, &lock) != 0 || fstat(p->state_fd, &status) != 0) {
        bool locked = errno == EAGAIN || errno == EACCES;
        return hg_posix_fail(p, path, locked ? "another program is using it" : strerror(errno));
    }
    size_t size = (size_t)status.st_size;
    if (S_ISREG(status.st_mode) && is_unfinished(p, size)) {
        size = HEADER + SECTORS * (size_t)sector_size;
        if (!write_at(p, 0, magic, HEADER) || !flash_sync(p) || ftruncate(p->state_fd, (off_t)size) != 0 ||
            !hg_posix_sync_folder(path)) {
            return hg_posix_fail(p, path, strerror(errno));
        }
    }
    if (size > HEADER && !read_block(p, HEADER)) {
        return false;
    }
    if (size <= HEADER || size > INT32_MAX || (size - HEADER) % (SECTORS * (size_t)HEADER) != 0 ||
        memcmp(p->block, magic, BOOT_AT) != 0) {
        return hg_posix_fail(p, path, "it is not a state file");
    }
    p->platform.sector_size = (uint32_t)((size - HEADER) / SECTORS);
    bool has_boot = read_boot(p);
    p->of_this_boot = memcmp(p->block + BOOT_AT, p->boot, sizeof p->boot) == 0;
    p->platform.clock_kept = has_boot && p->of_this_boot;
    p->platform.sector_count = SECTORS;
    p->platform.flash_read = flash_read;
    p->platform.flash_program = flash_program;
    p->platform.flash_erase = flash_erase;
    p->platform.flash_sync = flash_sync;
    return flash_sync(p); /* a program that was killed may have left a record that is not on disk yet */
}

void hg_posix_close_flash(hg_posix *p) {
    if (p->state_fd >= 0) {
        hg_posix_note_boot(p);
        close(p->state_fd);
    }
}
