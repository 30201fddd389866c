/* A meter whose readings are the lines of its input. Each run is a reboot, and a kill is a power cut. */
#include "meter.h"

#include <errno.h>
#include <inttypes.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum {
    RUNNING = -1,
    LINGER_MS = 5000,  /* after the last write, for a renewal or the last commands */
    COMPLAIN_MS = 3000 /* a write has taken so long before its trouble is worth a line */
};

typedef struct {
    options options;
    hg_posix *posix;
    hg_client client;
    lines input;
    uint64_t skip;  /* lines that an earlier run has taken */
    bool inherited; /* the pending write is no line of this input */
    bool all_stored;
    bool finishing; /* the input has ended, and every write has its outcome */
    uint64_t began; /* the pending write, or finishing */
    unsigned rejections;
    hg_status said; /* the last trouble that has been printed */
} meter;

static uint64_t now(const meter *m) {
    const hg_platform *platform = hg_posix_platform(m->posix);
    return platform->now_ms(platform->context);
}

static bool is_pending(const meter *m) {
    return hg_last_write(&m->client).outcome == HG_PENDING;
}

static int fail(const char *what, const char *why) {
    (void)fprintf(stderr, "meter: %s%s%s\n", what, *why != '\0' ? ": " : "", why);
    return EXIT_FAILURE;
}

static int fail_at_line(uint64_t line, const char *why) {
    (void)fprintf(stderr, "meter: line %" PRIu64 ": %s\n", line, why);
    return EXIT_FAILURE;
}

static int take_outcome(meter *m, hg_write write) {
    m->all_stored = m->all_stored && write.outcome == HG_STORED;
    m->rejections = 0;
    m->said = HG_OK;
    if (m->inherited) {
        m->inherited = false;
        (void)fprintf(stderr, "meter: the last run's line %" PRIu64 " is %s, commit %" PRIu64 "\n",
                      LINE_OF(write.label), outcome_name(write.outcome), write.commit);
        return RUNNING;
    }
    if (write.outcome == HG_REFUSED) {
        fail_at_line(LINE_OF(write.label), write.cause == HG_CAUSE_NO_RIGHT
                                               ? "the credential has no right to the topic"
                                               : "the cluster has refused it");
    } else if (write.outcome == HG_UNKNOWN) {
        fail_at_line(LINE_OF(write.label),
                     "it was stored at most once, but the cluster cannot tell whether it was");
    }
    return print_write(&m->options, write) ? RUNNING : fail("standard output", strerror(errno));
}

static int take_trouble(meter *m, hg_status trouble) {
    bool from_port = trouble == HG_ERR_UNREACHABLE || trouble == HG_ERR_REJECTED;
    const char *detail = from_port ? hg_posix_last_failure(m->posix) : "";
    m->rejections = trouble == HG_ERR_REJECTED ? m->rejections + 1 : 0;
    if (trouble == HG_ERR_REVOKED || trouble == HG_ERR_FORBIDDEN || trouble == HG_ERR_POSITION ||
        m->rejections == hg_posix_edge_count(m->posix)) {
        return fail(hg_describe(trouble), detail);
    }
    if (trouble != m->said && (!from_port || now(m) - m->began >= COMPLAIN_MS)) {
        m->said = trouble;
        (void)fprintf(stderr, "meter: still trying: %s%s%s\n", hg_describe(trouble),
                      *detail != '\0' ? ": " : "", detail);
    }
    return RUNNING;
}

static int take_event(meter *m, const hg_event *event) {
    switch (event->type) {
    case HG_EVENT_OUTCOME:
        return m->input.number < m->skip ? RUNNING : take_outcome(m, event->write); /* or resume does */
    case HG_EVENT_TROUBLE:
        return take_trouble(m, event->trouble);
    case HG_EVENT_RENEWED:
        (void)fputs("meter: the certificate is renewed\n", stderr);
        return RUNNING;
    case HG_EVENT_COMMANDS_MISSED:
        (void)fputs("meter: some commands may have been missed\n", stderr);
        return RUNNING;
    default:
        if (!print_command(&m->options, event->type, &event->command)) {
            return fail("standard output", strerror(errno));
        }
        (void)hg_command_done(&m->client); /* the next hg_poll reports a failure */
        m->began = m->finishing ? now(m) : m->began;
        return RUNNING;
    }
}

static int refuse_to_resume(meter *m) {
    m->inherited = true;
    take_outcome(m, hg_last_write(&m->client));
    return fail(
        "--resume",
        "the last line that was taken is of another input or topic; if this input is new, run it without --resume");
}

/* Follows the last of the lines that an earlier run has taken. */
static int resume(meter *m) {
    hg_write last = hg_last_write(&m->client);
    if (((last.label ^ m->input.hash) & HASH_BITS) != 0) {
        return refuse_to_resume(m);
    }
    if (last.label & EARLIER_FAILURE) {
        m->all_stored = false;
        fail("--resume", "an earlier line has not been stored");
    }
    return take_outcome(m, last);
}

static int publish_next(meter *m, uint64_t wake_at) {
    hg_bytes line;
    line_result result = LINE_TAKEN;
    do {
        result = take_line(&m->input, &m->options, &line);
    } while (result == LINE_TAKEN && m->input.number < m->skip);
    m->began = now(m);
    switch (result) {
    case LINE_AWAITED:
        if (hg_posix_wait(m->posix, wake_at, STDIN_FILENO) && !read_more(&m->input)) {
            return fail("standard input", strerror(errno));
        }
        return RUNNING;
    case LINES_ENDED:
        m->finishing = true;
        return m->input.number >= m->skip ? RUNNING : refuse_to_resume(m);
    case LINE_TOO_LONG:
        return fail_at_line(m->input.number, hg_describe(HG_ERR_TOO_LARGE));
    case LINE_UNFINISHED:
        return fail_at_line(
            m->input.number,
            "it has no newline, so it may have been cut short; if it is whole, add --resume --complete");
    case LINE_NOT_HEX:
        return fail_at_line(m->input.number, "it is not hexadecimal");
    default:
        break;
    }
    if (m->input.number == m->skip) {
        return resume(m);
    }
    if (m->input.number > UINT32_MAX) {
        return fail_at_line(m->input.number, "the input has too many lines");
    }
    uint64_t label = (m->input.hash & HASH_BITS) | (m->all_stored ? 0 : EARLIER_FAILURE) | m->input.number;
    hg_status status = hg_publish(&m->client, label, m->options.topic, line.data, line.size);
    return status == HG_OK || status == HG_ERR_FLASH ? RUNNING
                                                     : fail_at_line(m->input.number, hg_describe(status));
}

/* Does the next thing, and returns RUNNING or an exit status. */
static int step(meter *m) {
    hg_event event;
    if (hg_poll(&m->client, &event) != HG_OK) {
        return fail(hg_describe(HG_ERR_FLASH), hg_posix_last_failure(m->posix));
    }
    if (event.type != HG_EVENT_NONE) {
        return take_event(m, &event);
    }
    uint64_t limit = HG_NEVER;
    if (is_pending(m)) {
        limit = m->options.timeout_seconds != 0 ? m->began + m->options.timeout_seconds * UINT64_C(1000)
                                                : HG_NEVER;
        if (now(m) >= limit) {
            if (*hg_posix_last_failure(m->posix) != '\0') {
                fail("the last failure", hg_posix_last_failure(m->posix));
            }
            return fail_at_line(LINE_OF(hg_last_write(&m->client).label),
                                "no outcome in time; the next run goes on with it");
        }
    } else if (!m->finishing) {
        return publish_next(m, event.wake_at);
    } else if (m->options.wake == HG_WAKE_BY_WRITES) {
        limit = m->began + LINGER_MS;
        if (!hg_is_busy(&m->client) || now(m) >= limit) {
            return m->all_stored ? EXIT_SUCCESS : EXIT_FAILURE;
        }
    }
    hg_posix_wait(m->posix, event.wake_at < limit ? event.wake_at : limit, -1);
    return RUNNING;
}

static int run(meter *m) {
    static uint8_t write_buffer[HG_WRITE_BUFFER(HG_MAX_TOPIC + HG_MAX_PAYLOAD)];
    static uint8_t command_buffer[HG_COMMAND_BUFFER(2 * HG_MAX_TOPIC + HG_MAX_PAYLOAD)];
    static uint8_t renewal_buffer[16384];
    const options *o = &m->options;
    size_t unused = HG_MAX_PAYLOAD - o->max_line;
    hg_config config = {.platform = hg_posix_platform(m->posix),
                        .edge_count = hg_posix_edge_count(m->posix),
                        .write_buffer = write_buffer,
                        .write_buffer_size = sizeof write_buffer - unused,
                        .command_prefix = o->follow,
                        .command_buffer = command_buffer,
                        .command_buffer_size = sizeof command_buffer - unused,
                        .wake = o->wake,
                        .check_seconds = o->check_seconds,
                        .renewal_buffer = renewal_buffer,
                        .renewal_buffer_size = sizeof renewal_buffer};
    if (config.platform->sector_size < HG_LEAST_SECTOR(config.write_buffer_size)) {
        return fail(o->state, "it was made with a smaller --max-line");
    }
    hg_status status = hg_open(&m->client, &config);
    if (status != HG_OK) {
        return fail(status == HG_ERR_CREDENTIAL ? o->credential : o->state, hg_describe(status));
    }
    int result = RUNNING;
    hg_write last = hg_last_write(&m->client);
    m->began = now(m);
    m->skip = o->resume ? LINE_OF(last.label) : 0;
    m->input.hash = extend_hash(0, (hg_bytes){(const uint8_t *)o->topic, strlen(o->topic)});
    m->inherited = !o->resume && last.outcome == HG_PENDING;
    while (result == RUNNING) {
        result = step(m);
    }
    hg_close(&m->client);
    return result;
}

int main(int argc, char **argv) {
    static uint8_t input[2 * HG_MAX_PAYLOAD + LINE_EXTRA];
    static meter m = {.all_stored = true};
    char error[400];
    const options *o = &m.options;
    m.options = parse_options(argc, argv);
    m.input = (lines){.buffer = input, .capacity = (o->hex ? 2 : 1) * (size_t)o->max_line + LINE_EXTRA};
    (void)signal(SIGPIPE, SIG_IGN);

    uint32_t sector = HG_LEAST_SECTOR(HG_WRITE_BUFFER(HG_MAX_TOPIC + o->max_line));
    hg_posix_options files = {o->credential, o->edges, o->state, (sector + 4095) / 4096 * 4096};
    m.posix = hg_posix_open(&files, error, sizeof error);
    if (m.posix == NULL) {
        return fail(error, "");
    }
    int result = run(&m);
    hg_posix_close(m.posix);
    return result;
}
