#include "meter.h"

#include <inttypes.h>
#include <stdio.h>

const char *outcome_name(hg_outcome outcome) {
    switch (outcome) {
    case HG_STORED:
        return "stored";
    case HG_REFUSED:
        return "refused";
    case HG_WITHDRAWN:
        return "withdrawn";
    default:
        return "unknown";
    }
}

static bool flush(void) {
    return fflush(stdout) == 0 && !ferror(stdout);
}

bool print_write(const options *o, hg_write write) {
    if (o->json) {
        printf("{\"line\":%" PRIu64 ",\"outcome\":\"%s\",\"commit\":%" PRIu64 ",\"offset\":%" PRIu64
               ",\"session\":%" PRIu64 "}\n",
               LINE_OF(write.label), outcome_name(write.outcome), write.commit, write.offset, write.session);
    } else if (write.outcome == HG_STORED) {
        printf("%" PRIu64 "\n", write.commit);
    } else {
        puts(outcome_name(write.outcome));
    }
    return flush();
}

/* Escapes as JSON does, so that a command stays on one line. If the bytes may not be UTF-8, each stands for
 * itself. */
static void print_quoted(const char *before, hg_bytes bytes, bool is_text) {
    printf("%s\"", before);
    for (size_t i = 0; i < bytes.size; i++) {
        uint8_t byte = bytes.data[i];
        bool plain = byte >= ' ' && byte != '"' && byte != '\\' && (byte < 0x7f || (is_text && byte > 0x7f));
        printf(plain ? "%c" : "\\u%04x", byte);
    }
    putchar('"');
}

static const char *command_name(hg_event_type type) {
    switch (type) {
    case HG_EVENT_COMMAND:
        return "command";
    case HG_EVENT_DOUBTFUL_COMMAND:
        return "doubtful";
    case HG_EVENT_EXPIRED_COMMAND:
        return "expired";
    default:
        return "oversized";
    }
}

bool print_command(const options *o, hg_event_type type, const hg_command *command) {
    printf(o->json ? "{\"event\":\"%s\",\"commit\":%" PRIu64 : "%s %" PRIu64, command_name(type),
           command->commit);
    print_quoted(o->json ? ",\"topic\":" : " ", command->topic, true);
    print_quoted(o->json ? ",\"payload\":" : " ", command->payload, false);
    if (o->json) {
        hg_bytes headers = command->headers, name, value;
        printf(",\"headers\":[");
        for (const char *comma = ""; hg_next_header(&headers, &name, &value); comma = ",") {
            printf("%s", comma);
            print_quoted("{\"name\":", name, true);
            print_quoted(",\"value\":", value, false);
            putchar('}');
        }
        printf("]}");
    }
    putchar('\n');
    return flush();
}
