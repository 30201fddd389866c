#include "meter.h"

#include <getopt.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

static const char usage[] =
    "usage: meter --credential FILE --edges HOST:PORT,... --state FILE [OPTIONS] TOPIC\n"
    "\n"
    "Publishes each line of its input, prints each one's commit number, and exits 0 when all are stored.\n"
    "A write that an earlier run left in the state file is finished first.\n"
    "\n"
    "  --resume          The input is the last run's again: go on after the last line that it took, and\n"
    "                    begin by printing that line's outcome. So no line is lost or doubled by a kill.\n"
    "                    It fails if the lines through that one, or the topic, are not the same.\n"
    "  --complete        Take a last line that has no newline. A pipe needs this, and with --resume so does a file.\n"
    "  --json            Print each outcome and command as a JSON object.\n"
    "  --hex             Each line has its payload in hexadecimal.\n"
    "  --timeout SECONDS Exit 1 if a write takes longer. The next run goes on with it. By default, never.\n"
    "  --max-line BYTES  The largest payload, and command. It sizes a new state file. At most, and by default, 262144.\n"
    "  --follow PREFIX   Print the commands under that prefix, each at most once, and confirm them.\n"
    "  --wake WAY        Learn of commands from the answers to 'writes' (the default), or at once by 'udp' or\n"
    "                    'tcp'. With those two it goes on listening after its input has ended.\n"
    "  --check SECONDS   How long that way may be silent before it is checked, up to 1800.\n";

static void refuse(const char *what, const char *why) {
    (void)fprintf(stderr, "meter: %s %s; see meter --help\n", what, why);
    exit(2);
}

static unsigned number_up_to(unsigned long most, const char *flag) {
    char *end = NULL;
    unsigned long number = strtoul(optarg, &end, 10);
    if (*end != '\0' || number < 1 || number > most) {
        char why[64];
        (void)snprintf(why, sizeof why, "takes a whole number from 1 to %lu", most);
        refuse(flag, why);
    }
    return (unsigned)number;
}

static hg_wake way_named(const char *name) {
    if (strcmp(name, "udp") == 0) {
        return HG_WAKE_BY_UDP;
    }
    if (strcmp(name, "tcp") == 0) {
        return HG_WAKE_BY_TCP;
    }
    if (strcmp(name, "writes") != 0) {
        refuse("--wake", "takes writes, udp or tcp");
    }
    return HG_WAKE_BY_WRITES;
}

options parse_options(int argc, char **argv) {
    static const struct option known[] = {{"credential", required_argument, NULL, 'c'},
                                          {"edges", required_argument, NULL, 'e'},
                                          {"state", required_argument, NULL, 's'},
                                          {"follow", required_argument, NULL, 'f'},
                                          {"wake", required_argument, NULL, 'w'},
                                          {"check", required_argument, NULL, 'k'},
                                          {"timeout", required_argument, NULL, 't'},
                                          {"max-line", required_argument, NULL, 'm'},
                                          {"resume", no_argument, NULL, 'r'},
                                          {"complete", no_argument, NULL, 'C'},
                                          {"hex", no_argument, NULL, 'x'},
                                          {"json", no_argument, NULL, 'j'},
                                          {"help", no_argument, NULL, 'h'},
                                          {NULL, 0, NULL, 0}};
    options o = {.max_line = HG_MAX_PAYLOAD};
    for (int flag = 0; (flag = getopt_long(argc, argv, "h", known, NULL)) != -1;) {
        switch (flag) {
        case 'c':
            o.credential = optarg;
            break;
        case 'e':
            o.edges = optarg;
            break;
        case 's':
            o.state = optarg;
            break;
        case 'f':
            o.follow = optarg;
            break;
        case 'w':
            o.wake = way_named(optarg);
            break;
        case 'k':
            o.check_seconds = number_up_to(1800, "--check");
            break;
        case 't':
            o.timeout_seconds = number_up_to(1000000, "--timeout");
            break;
        case 'm':
            o.max_line = number_up_to(HG_MAX_PAYLOAD, "--max-line");
            break;
        case 'r':
            o.resume = true;
            break;
        case 'C':
            o.complete = true;
            break;
        case 'x':
            o.hex = true;
            break;
        case 'j':
            o.json = true;
            break;
        case 'h':
            exit(fputs(usage, stdout) < 0);
        default:
            exit(2); /* getopt has said why */
        }
    }
    if (o.credential == NULL || o.edges == NULL || o.state == NULL || optind != argc - 1) {
        refuse("it needs", "--credential, --edges, --state and one topic");
    }
    if (o.follow == NULL && o.wake != HG_WAKE_BY_WRITES) {
        refuse("--wake", "needs --follow");
    }
    struct stat input;
    o.complete = o.complete || (!o.resume && fstat(0, &input) == 0 && S_ISREG(input.st_mode));
    o.topic = argv[optind];
    return o;
}
