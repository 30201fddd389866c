/* Whom the device trusts, beyond what TLS verifies: which authorities, which edges, and which new
 * certificates. docs/reference/certificates.md has the rules. */
#include "client.h"
#include "text.h"

#include <string.h>

/* A certificate names an authority by its pin: the first half of its SHA-256, in hexadecimal. */
static bool has_pin(const hg_platform *platform, hg_bytes authority, hg_bytes pin) {
    uint8_t hash[HG_SHA256_SIZE], digits[HG_SHA256_SIZE];
    hg_output out = hg_output_to(digits, sizeof digits);
    platform->sha256(platform->context, authority, hash);
    hg_put_hex(&out, hg_bytes_of(hash, sizeof hash / 2));
    return hg_equal(hg_written(&out), pin);
}

static bool names(const hg_platform *platform, const hg_certificate *certificate, hg_bytes authority) {
    hg_bytes pin;
    for (size_t i = 0; hg_find_field(certificate, "trust", i, &pin); i++) {
        if (has_pin(platform, authority, pin)) {
            return true;
        }
    }
    return false;
}

static bool is_in_rotation(const hg_certificate *certificate) {
    hg_bytes pin;
    return hg_find_field(certificate, "trust", 0, &pin);
}

bool hg_is_authority(const hg_platform *platform, const hg_chain *chain, size_t index) {
    hg_certificate own;
    if (index == 0 || index >= chain->count || !hg_parse_certificate(chain->certificates[0], &own)) {
        return false;
    }
    return is_in_rotation(&own) ? names(platform, &own, chain->certificates[index]) : index == 1;
}

bool hg_own_certificate(const hg_client *c, hg_certificate *own) {
    const hg_platform *platform = c->config.platform;
    const hg_chain *chain = platform->certificates(platform->context);
    return chain != NULL && chain->count > 0 && hg_parse_certificate(chain->certificates[0], own);
}

uint64_t hg_origin(const hg_client *c, const hg_certificate *own) {
    const hg_platform *platform = c->config.platform;
    const hg_chain *chain = platform->certificates(platform->context);
    hg_certificate authority;
    hg_bytes id;
    if (hg_find_field(own, "origin", 0, &id)) { /* under a utility's own authority */
        return hg_hex_prefix(id);
    }
    if (chain->count < 2) {
        return 0;
    }
    hg_parse_certificate(chain->certificates[1], &authority);
    return hg_is_text(authority.path, "v1/authority") ? hg_hex_prefix(authority.host) : 0;
}

static uint64_t cluster_of(const hg_certificate *certificate) {
    hg_bytes id;
    if (!hg_find_field(certificate, "cluster", 0, &id)) {
        id = certificate->host;
    }
    return hg_hex_prefix(id);
}

static bool is_replaced(const hg_pass *pass, uint64_t cluster) {
    for (const uint64_t *id = pass->replaced; id < pass->replaced + HG_DISTRUSTED; id++) {
        if (*id == cluster) {
            return true;
        }
    }
    return false;
}

/* Each of the note functions tells whether it has changed the pass. */
static bool note_replaced(hg_pass *pass, const hg_certificate *edge) {
    bool changed = false;
    hg_bytes id;
    for (size_t i = 0; i < HG_DISTRUSTED && hg_find_field(edge, "replaces", i, &id); i++) {
        uint64_t cluster = hg_hex_prefix(id);
        if (!is_replaced(pass, cluster)) {
            memmove(pass->replaced + 1, pass->replaced, sizeof pass->replaced - sizeof pass->replaced[0]);
            pass->replaced[0] = cluster;
            changed = true;
        }
    }
    return changed;
}

static bool find_revocation(const hg_certificate *certificate, size_t index, hg_revocation *revocation) {
    hg_input in = {{NULL, 0}, false};
    bool found = hg_find_field(certificate, "revoked", index, &in.rest);
    revocation->edge = (uint32_t)hg_take_decimal(&in);
    revocation->before = hg_take_decimal(&in);
    return found;
}

/* The newest revocations are kept. */
static bool note_revoked(hg_pass *pass, const hg_certificate *edge) {
    bool changed = false;
    hg_revocation listed;
    for (size_t i = 0; find_revocation(edge, i, &listed); i++) {
        hg_revocation *slot = &pass->revoked[0];
        for (hg_revocation *kept = pass->revoked; kept < pass->revoked + HG_DISTRUSTED; kept++) {
            if (kept->before != 0 && kept->edge == listed.edge) {
                slot = kept;
                break;
            }
            slot = kept->before < slot->before ? kept : slot;
        }
        if (slot->before < listed.before) {
            *slot = listed;
            changed = true;
        }
    }
    return changed;
}

static bool is_revoked(const hg_pass *pass, const hg_certificate *own, const hg_certificate *edge) {
    hg_input name = hg_input_of(edge->name);
    hg_skip_past(&name, "edge-");
    uint32_t number = (uint32_t)hg_take_decimal(&name);
    for (size_t i = 0;; i++) {
        hg_revocation listed;
        const hg_revocation *known = i < HG_DISTRUSTED ? &pass->revoked[i] : &listed;
        if (i >= HG_DISTRUSTED && !find_revocation(own, i - HG_DISTRUSTED, &listed)) {
            return false;
        }
        if (known->edge == number && edge->issued_ns < known->before) {
            return true;
        }
    }
}

static bool note_rotation(hg_client *c, const hg_certificate *own, const hg_certificate *edge) {
    hg_input window = {{NULL, 0}, false};
    uint32_t rotate_at = 0;
    if (hg_find_field(edge, "renew", 0, &window.rest)) {
        uint64_t from = hg_take_decimal(&window), by = hg_take_decimal(&window);
        if (own->began < from && from <= by && by <= UINT32_MAX) {
            rotate_at = hg_renewal_date_between(c, (uint32_t)from, (uint32_t)by);
        }
    } else if (is_in_rotation(own) && !is_in_rotation(edge)) {
        rotate_at = 1; /* the device still trusts an authority that has been retired */
    }
    bool changed = rotate_at != c->pass.rotate_at;
    c->pass.rotate_at = rotate_at;
    return changed;
}

/* The device's idea of the date may be far off after a reboot. It is believed only within its own
 * certificate's life, and not after a long step of the timer. */
static bool seems_ended(const hg_client *c, const hg_certificate *own, const hg_certificate *edge) {
    uint32_t date = hg_date(c);
    return (c->link.date_offset & HG_DATE_STEADY) && date <= own->ends && edge->ends < date;
}

/* An edge that only seems to have ended may bring a renewal, in which the authority has signed the date.
 * Nothing that such an edge itself states is believed. */
bool hg_trust_edge(hg_client *c, hg_bytes der) {
    hg_certificate own, edge;
    if (!hg_own_certificate(c, &own) || !hg_parse_certificate(der, &edge) ||
        !hg_is_text(edge.path, "v1/edge") || is_replaced(&c->pass, cluster_of(&edge)) ||
        is_revoked(&c->pass, &own, &edge) || edge.ends < own.began) {
        return false;
    }
    c->renewal.doubts_date = seems_ended(c, &own, &edge);
    if (c->renewal.doubts_date) {
        return c->connection.for_renewal && !c->renewal.confirming;
    }
    bool changed = note_replaced(&c->pass, &edge);
    changed = note_revoked(&c->pass, &edge) || changed;
    changed = note_rotation(c, &own, &edge) || changed;
    if (changed) {
        hg_save_pass(c);
    }
    return true;
}

/* Takes the next field that a renewal may not change. */
static hg_bytes take_right(hg_input *query, hg_bytes *value) {
    static const char *const editions[] = {"renewed", "trust", "renew", "origin"};
    hg_bytes key;
    for (bool edition = true; edition && hg_take_field(query, &key, value);) {
        edition = false;
        for (size_t i = 0; i < sizeof editions / sizeof editions[0]; i++) {
            edition = edition || hg_is_text(key, editions[i]);
        }
    }
    return key;
}

static bool has_same_grant(const hg_certificate *a, const hg_certificate *b) {
    hg_input query_a = hg_input_of(a->query), query_b = hg_input_of(b->query);
    bool same = hg_equal(a->name, b->name) && hg_equal(a->path, b->path);
    while (same && query_a.rest.size + query_b.rest.size > 0) {
        hg_bytes value_a, value_b;
        hg_bytes key_a = take_right(&query_a, &value_a), key_b = take_right(&query_b, &value_b);
        same = hg_equal(key_a, key_b) && hg_equal(value_a, value_b);
    }
    return same;
}

static bool trusts(const hg_platform *platform, const hg_chain *chain, hg_bytes authority) {
    for (size_t i = 1; i < chain->count; i++) {
        if (hg_equal(chain->certificates[i], authority) && hg_is_authority(platform, chain, i)) {
            return true;
        }
    }
    return false;
}

bool hg_trust_renewal(const hg_client *c, const hg_chain *chain, hg_bytes edge_der) {
    const hg_platform *platform = c->config.platform;
    hg_certificate own, next, edge;
    if (chain->count == 0 || !hg_own_certificate(c, &own) || !hg_parse_certificate(edge_der, &edge) ||
        !hg_parse_certificate(chain->certificates[0], &next) || !has_same_grant(&own, &next) ||
        next.began_ns <= own.began_ns) {
        return false;
    }
    /* Every authority must be known, and the one that a rotation has brought in must stay. */
    hg_bytes newer_pin;
    bool has_newer_pin = hg_find_field(&own, "trust", 1, &newer_pin), enough = false;
    for (size_t i = 1; i < chain->count; i++) {
        hg_bytes authority = chain->certificates[i];
        if (!hg_is_authority(platform, chain, i)) {
            continue;
        }
        if (!trusts(platform, platform->certificates(platform->context), authority) &&
            (c->renewal.doubts_date || !names(platform, &edge, authority))) {
            return false;
        }
        enough = enough || !has_newer_pin || has_pin(platform, authority, newer_pin);
    }
    return enough;
}
