/* The credential's PEM file: the device's certificate, its key, and then the authorities. */
#include "port.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum {
    LARGEST_FILE = 65536,
    BYTES_IN_A_LINE = 48,
    PIECE = 128 /* a longer line is read in such pieces, each of whole groups of base64 */
};

static const char begin_certificate[] = "-----BEGIN CERTIFICATE-----\n";
static const char end_certificate[] = "-----END CERTIFICATE-----\n";

/* Decodes the lines of a certificate into chain_bytes, from used on. */
static bool read_certificate(hg_posix *p, FILE *file, size_t *used) {
    char line[PIECE + 1];
    size_t from = *used;
    while (fgets(line, sizeof line, file) != NULL && line[0] != '-') {
        line[strcspn(line, "\r\n")] = '\0';
        *used += hg_posix_from_base64(line, p->chain_bytes + *used, LARGEST_FILE - *used);
    }
    if (p->chain.count == HG_MAX_CHAIN) {
        return false;
    }
    p->chain.certificates[p->chain.count++] = (hg_bytes){p->chain_bytes + from, *used - from};
    return true;
}

static bool read_blocks(hg_posix *p, FILE *file) {
    char line[PIECE + 1];
    size_t used = 0, key_size = 0;
    bool in_key = false;
    for (size_t left = LARGEST_FILE / sizeof line; left > 0 && fgets(line, sizeof line, file) != NULL;
         left--) {
        bool is_key_mark = strstr(line, "PRIVATE KEY-----") != NULL;
        if (in_key || is_key_mark) {
            memcpy(p->key_pem + key_size, line, strlen(line) + 1);
            key_size += strlen(line);
            in_key = in_key != is_key_mark;
        } else if (strstr(line, "BEGIN CERTIFICATE-----") != NULL && !read_certificate(p, file, &used)) {
            return false;
        }
    }
    return key_size > 0 && p->chain.count >= 2;
}

static bool write_certificate(FILE *file, hg_bytes der) {
    bool written = fputs(begin_certificate, file) >= 0;
    for (size_t at = 0; at < der.size; at += BYTES_IN_A_LINE) {
        char line[128];
        hg_bytes part = {der.data + at, der.size - at < BYTES_IN_A_LINE ? der.size - at : BYTES_IN_A_LINE};
        written =
            written && hg_posix_to_base64(part, line, sizeof line) > 0 && fprintf(file, "%s\n", line) > 0;
    }
    return written && fputs(end_certificate, file) >= 0;
}

/* Writes a file beside the credential's, with its mode, and renames that over it. */
static bool replace_file(const hg_posix *p, const hg_chain *chain) {
    char path[PATH_MAX], draft[PATH_MAX + sizeof ".renewed"];
    struct stat old;
    if (realpath(p->credential_path, path) == NULL || stat(path, &old) != 0) {
        return false;
    }
    (void)snprintf(draft, sizeof draft, "%s.renewed", path);
    (void)unlink(draft);
    int fd = open(draft, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    FILE *file = fd >= 0 ? fdopen(fd, "w") : NULL;
    if (file == NULL) {
        return false;
    }
    bool written = write_certificate(file, chain->certificates[0]) && fputs(p->key_pem, file) >= 0;
    for (size_t i = 1; i < chain->count; i++) {
        written = written && write_certificate(file, chain->certificates[i]);
    }
    written = written && fflush(file) == 0 && fchmod(fd, old.st_mode & 0777) == 0 && fsync(fd) == 0;
    return fclose(file) == 0 && written && rename(draft, path) == 0 && hg_posix_sync_folder(path);
}

static const hg_chain *certificates(void *context) {
    const hg_posix *p = context;
    return &p->chain;
}

static bool certificates_replace(void *context, const hg_chain *chain) {
    hg_posix *p = context;
    size_t used = 0;
    for (size_t i = 0; i < chain->count; i++) {
        used += chain->certificates[i].size;
    }
    if (used > LARGEST_FILE || !hg_posix_use_chain(p, chain)) {
        return false;
    }
    if (!replace_file(p, chain)) {
        const char *why = strerror(errno);
        (void)hg_posix_use_chain(p, &p->chain);
        return hg_posix_fail(p, p->credential_path, why);
    }
    used = 0;
    p->chain.count = chain->count;
    for (size_t i = 0; i < chain->count; i++) {
        hg_bytes der = chain->certificates[i];
        p->chain.certificates[i] = (hg_bytes){memcpy(p->chain_bytes + used, der.data, der.size), der.size};
        used += der.size;
    }
    return true;
}

bool hg_posix_open_credential(hg_posix *p, const char *path) {
    p->credential_path = path;
    p->platform.certificates = certificates;
    p->platform.certificates_replace = certificates_replace;
    p->key_pem = calloc(1, LARGEST_FILE);
    p->chain_bytes = calloc(1, LARGEST_FILE);
    FILE *file = p->key_pem != NULL && p->chain_bytes != NULL ? fopen(path, "r") : NULL;
    if (file == NULL) {
        return hg_posix_fail(p, path, strerror(errno));
    }
    bool read = read_blocks(p, file);
    (void)fclose(file);
    return (read && hg_posix_use_chain(p, &p->chain)) ||
           hg_posix_fail(
               p, path,
               "it is not a credential, which has a certificate, its key and its authority in PEM, as UTF-8");
}

void hg_posix_close_credential(hg_posix *p) {
    free(p->key_pem);
    free(p->chain_bytes);
}
