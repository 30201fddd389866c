/* Preloaded into a program, this cuts its power in one of POWER_CUT_ONE_IN calls of pwrite: it writes a part
 * of the bytes, the last of them wrong, and kills the program. */
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>

static uint32_t draw(uint32_t limit) {
    uint32_t number = 0;
    if (getentropy(&number, sizeof number) != 0) {
        abort();
    }
    return number % limit;
}

ssize_t pwrite(int fd, const void *buf, size_t n, off_t offset) {
    const char *one_in = getenv("POWER_CUT_ONE_IN");
    if (lseek(fd, offset, SEEK_SET) < 0) {
        return -1;
    }
    if (one_in == NULL || n == 0 || draw((uint32_t)strtoul(one_in, NULL, 10)) != 0) {
        return write(fd, buf, n);
    }
    size_t whole = draw((uint32_t)n);
    uint8_t torn = (uint8_t)(((const uint8_t *)buf)[whole] & draw(256));
    /* A file's own header is written by a file system, which does not tear bytes. */
    if (write(fd, buf, whole) >= 0 && (offset == 0 || write(fd, &torn, 1) >= 0)) {
        (void)fputs("the power is cut\n", stderr);
    }
    return raise(SIGKILL);
}
