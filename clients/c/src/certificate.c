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

static const uint8_t common_name[] = {0x55, 0x04, 0x03};
static const uint8_t alternative_names[] = {0x55, 0x1d, 0x11};

/* Takes one element of DER, and returns its content. tag may be NULL. */
static hg_input take_element(hg_input *in, uint8_t *tag) {
    uint8_t found = hg_take_u8(in);
    size_t size = hg_take_u8(in);
    if (size >= 0x80) {
        hg_bytes digits = hg_take(in, size - 0x80);
        size = 0;
        for (size_t i = 0; i < digits.size; i++) {
            size = size << 8 | digits.data[i];
        }
    }
    if (tag != NULL) {
        *tag = found;
    }
    return hg_take_part(in, size);
}

/* Returns the content of the next element that has a tag, or nothing. */
static hg_input take_tagged(hg_input *in, uint8_t wanted) {
    while (in->rest.size > 0) {
        uint8_t tag = 0;
        hg_input content = take_element(in, &tag);
        if (tag == wanted) {
            return content;
        }
    }
    return *in;
}

static bool take_identifier(hg_input *in, const uint8_t wanted[3]) {
    return hg_equal(take_element(in, NULL).rest, hg_bytes_of(wanted, 3));
}

static uint32_t take_digits(hg_input *in, size_t count) {
    hg_input digits = hg_take_part(in, count);
    return (uint32_t)hg_take_decimal(&digits);
}

static uint32_t take_time(hg_input *validity) {
    uint8_t tag = 0;
    hg_input in = take_element(validity, &tag);
    uint32_t year = tag == UTC_TIME ? 2000 + take_digits(&in, 2) : take_digits(&in, 4);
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

static hg_bytes find_name(hg_input subject) {
    while (subject.rest.size > 0) {
        hg_input set = take_element(&subject, NULL), attribute = take_element(&set, NULL);
        if (take_identifier(&attribute, common_name)) {
            return take_element(&attribute, NULL).rest;
        }
    }
    return subject.rest;
}

static hg_input find_uri(hg_input extensions) {
    while (extensions.rest.size > 0) {
        hg_input extension = take_element(&extensions, NULL);
        if (take_identifier(&extension, alternative_names)) {
            hg_input value = take_tagged(&extension, OCTET_STRING), names = take_element(&value, NULL);
            return take_tagged(&names, URI);
        }
    }
    return extensions;
}

static uint64_t number_in(const hg_certificate *certificate, const char *key) {
    hg_input in = {{NULL, 0}, false};
    return hg_find_field(certificate, key, 0, &in.rest) ? hg_take_decimal(&in) : 0;
}

bool hg_parse_certificate(hg_bytes der, hg_certificate *certificate) {
    hg_input in = hg_input_of(der), whole = take_element(&in, NULL), signed_part = take_element(&whole, NULL);
    take_tagged(&signed_part, SEQUENCE); /* the signature's algorithm */
    take_tagged(&signed_part, SEQUENCE); /* the issuer */
    hg_input validity = take_tagged(&signed_part, SEQUENCE);
    take_element(&validity, NULL);
    certificate->ends = take_time(&validity);
    certificate->name = find_name(take_tagged(&signed_part, SEQUENCE));
    hg_input extensions = take_tagged(&signed_part, EXTENSIONS);

    hg_input uri = find_uri(take_element(&extensions, NULL));
    bool ours = hg_equal(hg_take_until(&uri, "://"), hg_text("harrowgate"));
    certificate->host = hg_take_until(&uri, "/");
    certificate->path = hg_take_until(&uri, "?");
    certificate->query = hg_take_until(&uri, "#");
    certificate->fragment = uri.rest;
    certificate->issued_ns = number_in(certificate, "issued");
    certificate->began_ns = hg_max(certificate->issued_ns, number_in(certificate, "renewed"));
    certificate->began = (uint32_t)hg_divide(certificate->began_ns, 1000000000);
    return ours && certificate->issued_ns != 0 && in.rest.size == 0;
}

bool hg_take_field(hg_input *fields, hg_bytes *key, hg_bytes *value) {
    bool any = fields->rest.size > 0;
    hg_input field = hg_input_of(hg_take_until(fields, "&"));
    *key = hg_take_until(&field, "=");
    *value = field.rest;
    return any;
}

bool hg_find_field(const hg_certificate *certificate, const char *key, size_t index, hg_bytes *value) {
    hg_input parts[] = {hg_input_of(certificate->query), hg_input_of(certificate->fragment)};
    for (size_t i = 0; i < 2; i++) {
        for (hg_bytes found; hg_take_field(&parts[i], &found, value);) {
            if (hg_equal(found, hg_text(key)) && index-- == 0) {
                return true;
            }
        }
    }
    return false;
}
