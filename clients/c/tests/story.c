/* A device's random life. Each seed turns on some of the faults. */
#include "world.h"

#include <string.h>

enum {
    STEPS = 150,
    FUZZED_STEPS = 12
};

static unsigned steps;

static unsigned sometimes(unsigned most) {
    return draw(2) ? (unsigned)draw(most + 1) : 0;
}

static size_t draw_size(void) {
    return 8 + (size_t)draw(draw(8) > 0 ? 300 : LARGEST_WRITE - 8);
}

static void strike(void) {
    unsigned edge = (unsigned)draw(EDGES);
    switch (draw(13)) {
    case 0:
    case 1:
        w.faults.down[edge] = !w.faults.down[edge];
        edge_restart(edge);
        break;
    case 2:
        w.faults.udp_blocked = !w.faults.udp_blocked;
        break;
    case 3:
    case 4:
        cluster_meet_rival();
        break;
    case 5:
        cluster_evict();
        break;
    case 6:
        cluster_go_back(draw(2));
        break;
    case 7:
        device_give_up();
        break;
    case 9:
        w.faults.weak_in = weak.bit == 0 ? 1 + (unsigned)draw(12) : 0;
        break;
    case 8: /* a long sleep */
        for (uint64_t until = w.now + draw(draw(4) > 0 ? HG_HOUR : 20 * DAY); w.now < until;) {
            wait_until(until);
        }
        break;
    default:
        longjmp(w.power_cut, 1);
    }
}

static void take_step(void) {
    uint64_t what = draw(10);
    if (what < 5) {
        device_publish(draw_size());
    } else if (what < 7) {
        size_t size = draw_size();
        cluster_add_command(size, draw(2) ? 1 + draw(draw(2) ? 500 : 20000) : 0);
    } else {
        strike();
    }
    device_run_for(draw(draw(2) ? 200 : 20000));
}

static void heal_and_finish(void) {
    memset(&w.faults, 0, sizeof w.faults);
    device_run_for(20 * HG_MINUTE); /* the longest pause between dials is 15 */
    CHECK(!device_is_pending());
    device_publish(8);
    device_run_for(HG_MINUTE);
    cluster_add_command(8, 0);
    if (d.wake == HG_WAKE_BY_WRITES) {
        device_publish(8);
    }
    device_run_for(HG_MINUTE);
    CHECK(!device_is_pending() && !hg_is_busy(&d.client));
    for (unsigned i = 0; d.listens && i < w.command_count; i++) {
        CHECK(w.commands[i].reported && w.position >= w.commands[i].commit);
    }
}

void play_story(uint64_t seed, hg_bytes script, unsigned hostile) {
    reset_world(seed);
    w.script = script;
    hg_wake wake = (hg_wake)draw(3);
    bool listens = draw(8) > 0;
    reset_device(wake, listens, draw(4) > 0);
    w.faults.loss = sometimes(400);
    w.faults.duplicate = sometimes(300);
    w.faults.late = sometimes(300);
    w.faults.broken_stream = sometimes(10);
    w.faults.refusal = sometimes(300);
    w.faults.power_cut = sometimes(10);
    w.faults.bad_flash = sometimes(2);
    w.faults.slow_command = sometimes(1000);
    w.faults.error_correction = draw(4) == 0;
    w.faults.hostile = hostile;
    steps = 0;
    if (setjmp(w.power_cut) != 0) {
        wait_until(w.now + draw(2000));
        weak.reads_badly = weak.bit != 0 && draw(2);
        weak.flickers = weak.bit != 0 && draw(2);
    }
    device_boot();
    while (steps++ < (script.size > 0 ? FUZZED_STEPS : STEPS)) {
        take_step();
    }
    if (hostile == 0) {
        heal_and_finish();
    }
    hg_close(&d.client);
}
