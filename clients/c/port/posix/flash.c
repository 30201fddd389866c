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
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum {
    BOOT_AT = 32,
    HEADER = 64,
    SECTORS = 2,
    BLOCK = 4096
};

static const uint8_t magic[HEADER] = "Harrowgate device state 1\n";

static bool write_at(hg_posix *p, size_t offset, const uint8_t *data, size_t size) {
    ssize_t written = pwrite(p->state_fd, data, size, (off_t)offset);
    return written == (ssize_t)size ||
           hg_posix_fail(p, "saving the state", strerror(written < 0 ? errno : ENOSPC));
}

static bool flash_read(void *context, uint32_t address, uint8_t *out, size_t size) {
    const hg_posix *p = context;
    for (size_t i = 0; i < size; i++) {
        out[i] = (uint8_t)~p->state[HEADER + address + i];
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
    for (size_t at = start; at < end; at += BLOCK) {
        size_t size = end - at < BLOCK ? end - at : BLOCK;
        if (memcmp(p->state + at, zeros, size) != 0 && !write_at(p, at, zeros, size)) {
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

static bool is_of_this_boot(const hg_posix *p) {
    return memcmp(p->state + BOOT_AT, p->boot, sizeof p->boot) == 0;
}

/* If this write is lost or torn, the next run only does without its clock. */
void hg_posix_note_boot(hg_posix *p) {
    if (p->has_saved && !is_of_this_boot(p)) {
        (void)write_at(p, BOOT_AT, p->boot, sizeof p->boot);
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
    void *mapped = mmap(NULL, size, PROT_READ, MAP_SHARED, p->state_fd, 0);
    if (mapped != MAP_FAILED) {
        p->state = mapped;
        p->state_size = size;
    }
    if (mapped == MAP_FAILED || size <= HEADER || size > INT32_MAX ||
        (size - HEADER) % (SECTORS * (size_t)HEADER) != 0 || memcmp(p->state, magic, BOOT_AT) != 0) {
        return hg_posix_fail(p, path, "it is not a state file");
    }
    p->platform.sector_size = (uint32_t)((size - HEADER) / SECTORS);
    p->platform.clock_kept = read_boot(p) && is_of_this_boot(p);
    p->platform.sector_count = SECTORS;
    p->platform.flash_read = flash_read;
    p->platform.flash_program = flash_program;
    p->platform.flash_erase = flash_erase;
    p->platform.flash_sync = flash_sync;
    return flash_sync(p); /* a program that was killed may have left a record that is not on disk yet */
}

void hg_posix_close_flash(hg_posix *p) {
    if (p->state != NULL) {
        hg_posix_note_boot(p);
        munmap((void *)p->state, p->state_size);
    }
    if (p->state_fd >= 0) {
        close(p->state_fd);
    }
}
