/* Reads what a Harrowgate certificate states. Verifying one is the platform's work. */
#ifndef HG_CERTIFICATE_H
#define HG_CERTIFICATE_H

#include "bytes.h"

/* Its bytes lie in the DER. The URI is harrowgate://HOST/PATH?QUERY#FRAGMENT. */
typedef struct {
    hg_bytes name;
    hg_bytes host, path, query, fragment;
    uint32_t began, ends; /* in Unix seconds */
    uint64_t issued_ns;   /* the same in all renewals */
    uint64_t began_ns;    /* when this one was signed */
} hg_certificate;

bool hg_parse_certificate(hg_bytes der, hg_certificate *certificate);

/* Takes the next KEY=VALUE of a query or a fragment. */
bool hg_take_field(hg_input *fields, hg_bytes *key, hg_bytes *value);
/* Finds the value of a key for the index-th time, in the query and then the fragment. */
bool hg_find_field(const hg_certificate *certificate, const char *key, size_t index, hg_bytes *value);

#endif
