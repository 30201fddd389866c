#include "certificate.h"

#include "text.h"

enum {
    OCTET_STRING = 0x04,
    UTC_TIME = 0x17,
    SEQUENCE = 0x30,
    URI = 0x86,
    EXTENSIONS = 0xa3,

    LAST_YEAR = 2105 /* of dates in 32 bits */
};

#define COMMON_NAME "\x55\x04\x03"
#define ALTERNATIVE_NAMES "\x55\x1d\x11"

/* Takes one element of DER, and returns its tag. Its content may take the place of the input. */
static uint8_t take_element(hg_input *in, hg_input *content) {
    uint8_t tag = hg_take_u8(in);
    size_t size = hg_take_u8(in);
    if (size >= 0x80) {
        size_t digits = size - 0x80;
        for (size = 0; digits > 0; digits--) {
            size = size << 8 | hg_take_u8(in);
        }
    }
    *content = hg_take_part(in, size);
    return tag;
}

/* Takes the content of the next element that has a tag, or nothing. */
static void take_tagged(hg_input *in, uint8_t wanted, hg_input *content) {
    hg_input found;
    while (take_element(in, &found) != wanted && !in->overrun) {
    }
    *content = found;
}

/* Narrows a list to what follows an identifier in one of its entries, or to nothing. Each entry lies so many
 * elements deep. */
static void find_entry(hg_input *list, const char *identifier, unsigned depth) {
    while (list->rest.size > 0) {
        hg_input entry, found;
        take_element(list, &entry);
        if (depth > 1) {
            take_element(&entry, &entry);
        }
        take_element(&entry, &found);
        if (hg_is_text(found.rest, identifier)) {
            *list = entry;
            return;
        }
    }
}

static uint32_t take_digits(hg_input *in, size_t count) {
    hg_input digits = hg_take_part(in, count);
    return (uint32_t)hg_take_decimal(&digits);
}

static uint32_t take_time(hg_input *validity) {
    hg_input in;
    uint32_t year =
        take_element(validity, &in) == UTC_TIME ? 2000 + take_digits(&in, 2) : take_digits(&in, 4);
    uint32_t month = take_digits(&in, 2);
    if (month <= 2) { /* a year that begins in March has its leap day last */
        year--;
        month += 12;
    }
    uint32_t days = 365 * year + year / 4 - year / 100 + year / 400 + (153 * (month - 3) + 2) / 5 - 719469;
    uint32_t time = days + take_digits(&in, 2);
    time = time * 24 + take_digits(&in, 2);
    time = time * 60 + take_digits(&in, 2);
    time = time * 60 + take_digits(&in, 2);
    return year < LAST_YEAR ? time : UINT32_MAX;
}

static uint64_t number_in(const hg_certificate *certificate, const char *key) {
    hg_input in = {{NULL, 0}, false};
    return hg_find_field(certificate, key, 0, &in.rest) ? hg_take_decimal(&in) : 0;
}

bool hg_parse_certificate(hg_bytes der, hg_certificate *certificate) {
    hg_input in = hg_input_of(der), signed_part, part, begins;
    hg_bytes scheme;
    take_element(&in, &signed_part);
    take_element(&signed_part, &signed_part);
    for (int i = 0; i < 3; i++) { /* the signature's algorithm, the issuer and the validity */
        take_tagged(&signed_part, SEQUENCE, &part);
    }
    take_element(&part, &begins);
    certificate->ends = take_time(&part);

    take_tagged(&signed_part, SEQUENCE, &part);
    find_entry(&part, COMMON_NAME, 2);
    take_element(&part, &part);
    certificate->name = part.rest;

    take_tagged(&signed_part, EXTENSIONS, &part);
    take_element(&part, &part);
    find_entry(&part, ALTERNATIVE_NAMES, 1);
    take_tagged(&part, OCTET_STRING, &part);
    take_element(&part, &part);
    take_tagged(&part, URI, &part);
    hg_take_until(&part, "://", &scheme);
    hg_take_until(&part, "/", &certificate->host);
    hg_take_until(&part, "?", &certificate->path);
    hg_take_until(&part, "#", &certificate->query);
    certificate->fragment = part.rest;
    certificate->issued_ns = number_in(certificate, "issued");
    certificate->began_ns = hg_max(certificate->issued_ns, number_in(certificate, "renewed"));
    certificate->began = (uint32_t)hg_divide(certificate->began_ns, 1000000000);
    return hg_is_text(scheme, "harrowgate") && certificate->issued_ns != 0 && in.rest.size == 0;
}

bool hg_take_field(hg_input *fields, hg_bytes *key, hg_bytes *value) {
    bool any = fields->rest.size > 0;
    hg_input field = {.overrun = false};
    hg_take_until(fields, "&", &field.rest);
    hg_take_until(&field, "=", key);
    *value = field.rest;
    return any;
}

bool hg_find_field(const hg_certificate *certificate, const char *key, size_t index, hg_bytes *value) {
    hg_input parts[] = {hg_input_of(certificate->query), hg_input_of(certificate->fragment)};
    for (size_t i = 0; i < 2; i++) {
        for (hg_bytes found; hg_take_field(&parts[i], &found, value);) {
            if (hg_is_text(found, key) && index-- == 0) {
                return true;
            }
        }
    }
    return false;
}
