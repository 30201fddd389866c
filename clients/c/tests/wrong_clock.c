/* Preloaded into a program, this shows it a wall clock that is WRONG_CLOCK_YEARS ahead. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *t) {
    const char *years = getenv("WRONG_CLOCK_YEARS");
    int result = (int)syscall(SYS_clock_gettime, clock, t);
    if (result == 0 && clock == CLOCK_REALTIME && years != NULL) {
        t->tv_sec += strtol(years, NULL, 10) * 365 * 86400;
    }
    return result;
}
