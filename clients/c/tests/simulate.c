/* Plays stories, and prints a hash of all that the devices have sent and saved. It is the same on every
 * processor.
 *
 *     simulate [COUNT [FIRST SEED]] */
#include "world.h"

int main(int argc, char **argv) {
    static char name[32];
    unsigned long count = argc > 1 ? strtoul(argv[1], NULL, 10) : 200,
                  first = argc > 2 ? strtoul(argv[2], NULL, 10) : 0;
    unsigned long outcomes[HG_UNKNOWN + 1] = {0}, run = 0, doubtful = 0, expired = 0, renewals = 0;
    uint64_t trace = 0;
    checking = name;
    for (unsigned long seed = first; seed < first + count; seed++) {
        (void)snprintf(name, sizeof name, "seed %lu", seed);
        play_story(seed, hg_bytes_of(NULL, 0), seed % 4 == 3 ? 300 : 0);
        trace = hg_extend_digest(trace, w.trace);
        for (size_t i = 1; i <= d.taken && w.faults.hostile == 0; i++) {
            outcomes[d.outcomes[i]]++;
        }
        for (size_t i = 0; i < w.command_count; i++) {
            run += w.commands[i].run;
        }
        doubtful += d.doubtful;
        expired += d.expired;
        renewals += w.renewals;
    }
    printf(
        "%lu stories: %lu writes stored, %lu refused, %lu withdrawn, %lu unknown; %lu commands run, %lu doubtful, "
        "%lu expired; %lu renewals; trace %08lx\n",
        count, outcomes[HG_STORED], outcomes[HG_REFUSED], outcomes[HG_WITHDRAWN], outcomes[HG_UNKNOWN], run,
        doubtful, expired, renewals, (unsigned long)(uint32_t)trace);
    checking = "the stories' variety";
    CHECK(count < 100 || (outcomes[HG_REFUSED] && outcomes[HG_WITHDRAWN] && outcomes[HG_UNKNOWN] && run &&
                          doubtful && expired));
    return 0;
}
