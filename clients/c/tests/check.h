#ifndef CHECK_H
#define CHECK_H

#include <stdio.h>
#include <stdlib.h>

extern const char *checking; /* what is under test, for the message */

#define CHECK(holds) ((holds) ? (void)0 : check_failed(__FILE__, __LINE__, #holds))

__attribute__((noreturn)) static inline void check_failed(const char *file, int line, const char *what) {
    (void)fprintf(stderr, "%s:%d: %s: not %s\n", file, line, checking, what);
    abort();
}

#endif
