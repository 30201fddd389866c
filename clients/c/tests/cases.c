/* What the README says of round trips, flash, outages and renewal, each in a world without other faults. */
#include "../src/text.h"
#include "world.h"

#include <string.h>

static void begin(const char *name, hg_wake wake, bool listens, bool clock_kept) {
    checking = name;
    reset_world(1);
    reset_device(wake, listens, clock_kept);
    device_boot();
}

static void sleep_for(uint64_t ms) {
    for (uint64_t until = w.now + ms; w.now < until;) {
        wait_until(until);
    }
}

/* Publishes a reading, and returns how many datagrams that has taken. */
static unsigned write_reading(hg_outcome wanted) {
    unsigned before = w.requests;
    device_publish(190);
    device_run_for(20 * HG_SECOND);
    CHECK(d.outcomes[d.taken] == wanted);
    return w.requests - before;
}

static void a_reading_after_a_pause_takes_one_datagram_and_two_saves(void) {
    begin(__func__, HG_WAKE_BY_WRITES, true, true);
    write_reading(HG_STORED);
    for (int pause = 0; pause < 4; pause++) {
        sleep_for(6 * HG_HOUR);
        cluster_evict();
        device_boot();
        unsigned saves = w.saves;
        CHECK(write_reading(HG_STORED) == 1 && w.dials == 1 && w.saves == saves + 2 &&
              !hg_is_busy(&d.client));
    }
}

static void a_device_that_has_lost_its_clock_asks_first(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, false);
    write_reading(HG_STORED);
    sleep_for(HG_HOUR);
    device_boot();
    CHECK(write_reading(HG_STORED) == 3 && w.dials == 1); /* for the date, a since, and the write */

    sleep_for(40 * DAY); /* the voucher has ended, and rivals use up the receipts */
    for (int i = 0; i < 4; i++) {
        cluster_meet_rival();
    }
    device_boot();
    write_reading(HG_STORED);
}

static void a_write_that_was_never_sent_is_not_unknown(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    write_reading(HG_STORED);
    sleep_for(6 * DAY); /* the ticket has ended, but not the voucher */
    memset(w.faults.down, true, sizeof w.faults.down);
    write_reading(HG_NO_WRITE);
    device_give_up();
    device_run_for(1);
    CHECK(d.outcomes[d.taken] == HG_WITHDRAWN);
}

static void a_write_after_a_salvage_is_stored_unless_it_was_repeated_in_a_silence(void) {
    for (int variant = 0; variant < 4; variant++) {
        bool silence = variant >= 2;
        begin(__func__, HG_WAKE_BY_WRITES, false, true);
        write_reading(HG_STORED);
        cluster_go_back(variant % 2);
        sleep_for(HG_MINUTE);
        w.faults.udp_blocked = silence;
        device_publish(190);
        device_run_for(20);
        w.faults.udp_blocked = false;
        device_run_for(20 * HG_SECOND);
        CHECK(d.outcomes[d.taken] == (silence ? HG_UNKNOWN : HG_STORED));
        write_reading(HG_STORED);
    }
}

static void a_write_whose_first_answer_is_lost_still_brings_a_command(void) {
    begin(__func__, HG_WAKE_BY_WRITES, true, true);
    write_reading(HG_STORED);
    cluster_add_command(8, 0);
    device_publish(190);
    while (w.runs[d.taken] == 0) {
        device_run_for(1);
    }
    cluster_evict(); /* so the repeat is stale, with a receipt */
    device_boot();
    device_run_for(20 * HG_SECOND);
    CHECK(d.outcomes[d.taken] == HG_STORED && w.commands[0].run);
}

static void two_dead_edges_do_not_delay_a_command(void) {
    for (unsigned variant = 0; variant < 2 * HG_LINES; variant++) {
        begin(__func__, variant % 2 ? HG_WAKE_BY_UDP : HG_WAKE_BY_TCP, true, true);
        device_run_for(3 * HG_HOUR);
        for (unsigned i = 0; i < HG_LINES; i++) {
            w.faults.down[d.client.posts[i].edge] = i != variant / 2;
        }
        cluster_add_command(8, 0);
        device_run_for(HG_SECOND + 500);
        CHECK(w.commands[0].run);
    }
}

static void a_lead_brings_a_command_in_half_a_round_trip(void) {
    for (hg_wake wake = HG_WAKE_BY_UDP; wake <= HG_WAKE_BY_TCP; wake++) {
        begin(__func__, wake, true, true);
        w.faults.down[0] = true; /* the older edge */
        device_run_for(3 * HG_HOUR + HG_MINUTE);
        for (unsigned i = 0; i < 3; i++) {
            unsigned before = w.requests;
            cluster_add_command(8, 10000);
            device_run_for(41);
            CHECK(w.commands[i].run);
            device_run_for(10 * HG_SECOND);
            CHECK(w.position >= w.commands[i].commit);
            CHECK(w.requests - before == (wake == HG_WAKE_BY_UDP ? 4 : 1)); /* two Have, Await and Position */
        }
    }
}

static void an_edge_s_certificate_is_judged_by_a_date_that_can_be_believed(void) {
    uint8_t der[512];
    const char *uri = "harrowgate://c1/v1/edge?issued=5";
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    write_reading(HG_STORED);
    credential.certificates[0] =
        make_certificate((uint8_t *)credential.certificates[0].data, "meter",
                         "harrowgate://c1/v1/gateway?issued=1800000000000000000", 12);
    hg_bytes edge = make_certificate(der, "edge-1", uri, 0);
    const struct {
        uint32_t day;
        bool trusted;
    } dates[] = {{59, true}, {61, false}, {5000, true}};
    for (size_t i = 0; i < sizeof dates / sizeof dates[0]; i++) {
        hg_set_date(&d.client, FIRST_DATE + dates[i].day * 86400);
        CHECK(hg_trust_edge(&d.client, edge) == dates[i].trusted);
    }
    credential.certificates[0] =
        make_certificate((uint8_t *)credential.certificates[0].data, "meter",
                         "harrowgate://c1/v1/gateway?issued=1810000000000000000", 12);
    CHECK(!hg_trust_edge(&d.client, edge)); /* it ended before the device's own began */
}

static void a_listener_without_udp_still_reads_now_and_then(void) {
    begin(__func__, HG_WAKE_BY_UDP, true, true);
    w.faults.udp_blocked = true;
    device_run_for(DAY);
    cluster_add_command(8, 0);
    device_run_for(31 * HG_MINUTE);
    CHECK(w.commands[0].run);
}

static void a_day_without_edges_costs_under_a_megabyte_and_a_half(void) {
    begin(__func__, HG_WAKE_BY_WRITES, true, true);
    write_reading(HG_STORED);
    memset(w.faults.down, true, sizeof w.faults.down);
    device_publish(190);
    device_run_for(DAY);
    CHECK(w.requests * 500 + w.dials * 5000 < 1500000);
    memset(w.faults.down, false, sizeof w.faults.down);
    device_run_for(70 * HG_SECOND);
    CHECK(d.outcomes[d.taken] == HG_STORED);
}

static void an_old_failure_does_not_slow_a_dial(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    device_publish(LARGEST_WRITE);
    device_run_for(HG_SECOND);
    edge_restart(d.client.connection.edge); /* while the connection is idle */
    device_run_for(HG_HOUR);
    w.faults.broken_stream = 1000;
    device_publish(LARGEST_WRITE);
    device_run_for(1);
    w.faults.broken_stream = 0;
    device_run_for(2 * HG_SECOND);
    CHECK(d.outcomes[d.taken] == HG_STORED);
}

static void a_hint_after_a_long_outage_is_followed_at_once(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    write_reading(HG_STORED);
    memset(w.faults.down, true, sizeof w.faults.down);
    device_publish(190);
    device_run_for(5 * HG_HOUR);
    while (d.client.connection.dial_at < w.now + 5 * HG_MINUTE) {
        device_run_for(HG_SECOND);
    }
    cluster_go_back(true);
    memset(w.faults.down, false, sizeof w.faults.down);
    device_run_for(70 * HG_SECOND);
    CHECK(!device_is_pending());
}

static void a_certificate_is_renewed_in_the_fifth_sixth_of_its_life(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    write_reading(HG_STORED);
    device_run_for(CERTIFICATE_DAYS * DAY * 4 / 6 - HG_MINUTE);
    CHECK(w.renewals == 0);
    device_run_for(CERTIFICATE_DAYS * DAY / 6 + HG_MINUTE);
    CHECK(w.renewals == 1 && !d.client.pass.unconfirmed);
    write_reading(HG_STORED);
}

static void a_device_without_a_ticket_writes_and_renews(void) {
    begin(__func__, HG_WAKE_BY_WRITES, true, true);
    w.faults.no_exporter = true;
    for (int day = 0; day < CERTIFICATE_DAYS; day += 5) {
        device_boot();
        CHECK(write_reading(HG_STORED) == 0);
        sleep_for(5 * DAY);
    }
    CHECK(w.renewals == 1);
}

static void a_device_with_neither_a_clock_nor_udp_renews(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, false);
    w.faults.udp_blocked = true;
    for (int day = 0; day < CERTIFICATE_DAYS; day += 5) {
        device_boot();
        write_reading(HG_STORED);
        sleep_for(5 * DAY);
    }
    CHECK(w.renewals == 1);
}

static void a_ticket_without_prefixes_still_serves_for_writing(void) {
    for (int variant = 0; variant < 2; variant++) {
        begin(__func__, HG_WAKE_BY_UDP, true, true);
        w.faults.tickets_lack_prefixes = true;
        w.faults.may_not_read = variant == 1;
        device_run_for(DAY);
        uint32_t ticket_end = d.client.pass.end;
        cluster_add_command(8, 0);
        CHECK(write_reading(HG_STORED) > 0 && w.commands[0].run == !w.faults.may_not_read);
        device_run_for(HG_HOUR);
        CHECK(ticket_end != 0 && d.client.pass.end == ticket_end);
    }
}

static void a_renewal_may_change_nothing_but_its_dates(void) {
#define GRANT "harrowgate://c1/v1/gateway?issued=1800000000000000000"
#define LATER "&renewed=1800000001000000000"
    static const struct {
        const char *name, *uri, *authority;
        bool vouched, accepted;
    } cases[] = {{"meter", GRANT LATER "&topic=t", "authority", false, true},
                 {"meter", GRANT LATER "&topic=t", "another", true, true},
                 {"meter", GRANT LATER "&topic=t", "another", false, false},
                 {"meter", GRANT LATER "&topic=t&trust=00", "authority", false, false},
                 {"meter", GRANT "&topic=t", "authority", false, false},
                 {"other", GRANT LATER "&topic=t", "authority", false, false},
                 {"meter", GRANT LATER "&topic=u", "authority", false, false},
                 {"meter", GRANT LATER "&topic=t&topic=u", "authority", false, false},
                 {"meter", GRANT LATER, "authority", false, false},
                 {"meter", GRANT "1" LATER "&topic=t", "authority", false, false}};
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    for (size_t i = 0; i < sizeof cases / sizeof cases[0]; i++) {
        uint8_t der[512], edge[512], hash[HG_SHA256_SIZE], uri[128] = {0};
        hg_chain chain = {
            {make_certificate(der, cases[i].name, cases[i].uri, 1), hg_text(cases[i].authority)}, 2};
        hg_output out = hg_output_to(uri, sizeof uri);
        toy_sha256(NULL, chain.certificates[1], hash);
        hg_put(&out, hg_text("harrowgate://c1/v1/edge?issued=5&trust="));
        hg_put_hex(&out, hg_bytes_of(hash, cases[i].vouched ? 16 : 1));
        CHECK(hg_trust_renewal(&d.client, &chain, make_certificate(edge, "edge-1", (char *)uri, 0)) ==
              cases[i].accepted);
    }
}

static void a_certificate_s_end_is_read_in_any_month(void) {
    static const uint32_t ends[] = {1805184000, 1807862400, 1810454400, 1813132800, 1815724800,
                                    1818403200, 1821081600, 1823673600, 1826352000, 1828944000,
                                    1831622400, 1834300800, 1836806400};
    checking = __func__;
    for (unsigned month = 0; month < sizeof ends / sizeof ends[0]; month++) {
        uint8_t der[512];
        hg_certificate certificate;
        CHECK(hg_parse_certificate(make_certificate(der, "m", "harrowgate://c/v1/gateway?issued=1", month),
                                   &certificate));
        CHECK(certificate.ends == ends[month]);
    }
}

static void division_agrees_with_the_compiler_s(void) {
    checking = __func__;
    for (unsigned i = 0; i < 64 * 32; i++) {
        uint64_t number = i % 3 == 0 ? UINT64_MAX >> i % 64 : draw(UINT64_MAX >> i % 64);
        uint32_t divisor = 1 + (uint32_t)draw(UINT32_MAX >> i / 64);
        CHECK(hg_divide(number, divisor) == number / divisor);
    }
}

static void a_topic_is_utf8_without_controls(void) {
    static const char *const good[] = {
        "a", " ", "\xc2\x80", "\xc3\xa9", "\xe0\xa0\x80", "\xed\x9f\xbf", "\xf4\x8f\xbf\xbf"};
    static const char *const bad[] = {"",
                                      "\n",
                                      "\x7f",
                                      "\x80",
                                      "\xc1\xbf",
                                      "\xc3",
                                      "\xc3(",
                                      "\xe0\x9f\xbf",
                                      "\xed\xa0\x80",
                                      "\xf0\x8f\xbf\xbf",
                                      "\xf4\x90\x80\x80",
                                      "\xf8\x88\x80\x80"};
    checking = __func__;
    for (size_t i = 0; i < sizeof good / sizeof good[0]; i++) {
        CHECK(hg_is_topic(hg_text(good[i])));
    }
    for (size_t i = 0; i < sizeof bad / sizeof bad[0]; i++) {
        CHECK(!hg_is_topic(hg_text(bad[i])));
    }
}

static void the_least_sector_holds_the_largest_write_and_ticket(void) {
    static uint8_t buffer[SECTOR - HG_LEAST_SECTOR(0)], payload[sizeof buffer];
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    hg_config config = d.client.config;
    config.write_buffer = buffer;
    config.write_buffer_size = sizeof buffer + 1;
    CHECK(hg_open(&d.client, &config) == HG_ERR_CONFIG);
    config.write_buffer_size--;
    CHECK(hg_open(&d.client, &config) == HG_OK);
    d.client.pass.ticket_size = HG_MAX_TICKET;
    CHECK(hg_publish(&d.client, 1, "t", payload, sizeof buffer - HG_WRITE_BUFFER(0)) == HG_ERR_TOO_LARGE);
    CHECK(hg_publish(&d.client, 1, "t", payload, sizeof buffer - HG_WRITE_BUFFER(1)) == HG_OK);
    config.write_buffer_size--;
    CHECK(hg_open(&d.client, &config) == HG_ERR_TOO_LARGE);
}

static void a_decayed_bit_loses_nothing(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    for (int i = 0; i < 3; i++) {
        write_reading(HG_STORED);
    }
    for (size_t at = 0; at < d.client.store.used; at++) {
        flash[at] ^= 4;
        device_boot();
        CHECK(hg_last_write(&d.client).label == 3 && hg_last_write(&d.client).outcome == HG_STORED);
        flash[at] ^= 4;
    }
}

/* Cuts the power at the end of one of the programs of a reading's first save. */
static bool tear_reading(unsigned program) {
    w.faults.weak_in = program;
    if (setjmp(w.power_cut) != 0) {
        return true;
    }
    device_publish(190);
    w.faults.weak_in = 0;
    return false;
}

static void boot_with_weak_cell(bool reads_badly) {
    weak.reads_badly = reads_badly;
    device_boot();
}

/* The simulated cluster and device check that no reading is stored twice, and no command is run twice. */
static void a_half_charged_cell_doubles_nothing_however_it_reads(void) {
    for (unsigned variant = 0; variant < 640; variant++) {
        bool bad_first = variant % 2;
        begin(__func__, HG_WAKE_BY_UDP, true, true);
        w.faults.error_correction = variant / 2 % 2;
        write_reading(HG_STORED);
        w.seed += variant;
        if (!tear_reading(1 + variant / 8 % 8)) {
            continue;
        }
        boot_with_weak_cell(bad_first);
        if (variant / 4 % 2) {
            cluster_add_command(8, 0);
            device_run_for(20 * HG_SECOND);
            CHECK(w.commands[0].run);
        } else {
            for (device_publish(190); w.runs[2] == 0;) {
                device_run_for(1);
            }
        }
        boot_with_weak_cell(!bad_first);
        CHECK(d.taken == 2 || w.runs[2] == 0);
        device_run_for(20 * HG_SECOND);
        write_reading(HG_STORED);
    }
}

static void a_cell_that_reads_differently_within_a_boot_spoils_nothing(void) {
    for (unsigned variant = 0; variant < 320; variant++) {
        begin(__func__, HG_WAKE_BY_UDP, true, true);
        write_reading(HG_STORED);
        w.seed += variant;
        if (tear_reading(1 + variant % 8)) {
            weak.flickers = true;
            device_boot();
            CHECK(d.client.reader.handed == 0 && d.client.reader.withheld_through == 0);
            device_run_for(20 * HG_SECOND);
            write_reading(HG_STORED);
        }
    }
}

static void a_doubtful_command_never_comes_again_as_a_command(void) {
    begin(__func__, HG_WAKE_BY_UDP, true, true);
    write_reading(HG_STORED);
    cluster_add_command(8, 0);
    w.faults.weak_in = 4; /* the last program of a state */
    if (setjmp(w.power_cut) == 0) {
        device_run_for(HG_SECOND);
    }
    CHECK(weak.bit != 0 && !w.commands[0].reported);
    for (int boot = 0; boot < 2; boot++) {
        hg_event event = {.type = HG_EVENT_NONE};
        boot_with_weak_cell(boot == 1);
        while (hg_poll(&d.client, &event) == HG_OK && event.type == HG_EVENT_NONE) {
            wait_until(event.wake_at + w.boot_time);
        }
        CHECK(event.type == HG_EVENT_DOUBTFUL_COMMAND);
    }
}

static void a_record_that_version_0_7_put_after_a_torn_header_is_found(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    write_reading(HG_STORED);
    uint32_t torn_at = d.client.store.used;
    CHECK(tear_reading(1));
    weak = (torn_cell){torn_at, 1, false, false};
    boot_with_weak_cell(true);
    d.client.store.used = torn_at + 64;
    device_publish(8);
    boot_with_weak_cell(false);
    CHECK(d.taken == 2);
}

static unsigned reads_left;
static bool (*sound_read)(void *, uint32_t, uint8_t *, size_t);
static bool fails_for_good;

static bool failing_read(void *context, uint32_t address, uint8_t *out, size_t size) {
    bool fails = reads_left == 0;
    reads_left -= !fails || !fails_for_good;
    return !fails && sound_read(context, address, out, size);
}

static void a_read_that_fails_in_passing_brings_no_older_state_back(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    write_reading(HG_STORED);
    write_reading(HG_STORED);
    hg_config config = d.client.config;
    sound_read = d.platform.flash_read;
    d.platform.flash_read = failing_read;
    for (unsigned variant = 0; variant < 200; variant++) {
        fails_for_good = variant % 2;
        reads_left = variant / 2;
        CHECK(hg_open(&d.client, &config) == HG_ERR_FLASH ||
              (hg_last_write(&d.client).label == 2 && hg_last_write(&d.client).outcome == HG_STORED));
    }
}

static uint32_t unreadable_from, unreadable_to;

static bool read_around(void *context, uint32_t address, uint8_t *out, size_t size) {
    return (address >= unreadable_to || address + size <= unreadable_from) &&
           sound_read(context, address, out, size);
}

static hg_status open_without(uint32_t from, uint32_t to) {
    hg_config config = d.client.config;
    unreadable_from = from;
    unreadable_to = to;
    sound_read = d.platform.flash_read;
    d.platform.flash_read = read_around;
    hg_status status = hg_open(&d.client, &config);
    d.platform.flash_read = sound_read;
    return status;
}

static void flash_that_is_unreadable_for_one_boot_brings_no_older_state_back(void) {
    for (uint64_t readings = 1; readings < 40; readings += 6) {
        begin(__func__, HG_WAKE_BY_WRITES, false, true);
        d.client.pass.origin = 1; /* so that a sector without a mark is believed to be the newest */
        while (d.taken < readings) {
            write_reading(d.taken % 17 == 16 ? HG_REFUSED : HG_STORED);
        }
        uint32_t start = d.client.store.sector * SECTOR, end = start + d.client.store.used;
        for (uint32_t from = start; from < end; from += HG_FLASH_UNIT) {
            const uint32_t ends[] = {from + HG_FLASH_UNIT, end, start + SECTOR};
            for (size_t i = 0; i < 3 && (from == start || from + 1024 > end); i++) {
                CHECK(open_without(from, ends[i]) == HG_ERR_FLASH ||
                      (hg_last_write(&d.client).label == readings &&
                       hg_last_write(&d.client).outcome == HG_STORED));
            }
        }
        device_boot();
        write_reading(HG_STORED);
    }
}

static void an_older_sector_that_is_partly_unreadable_stops_nothing(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    do {
        write_reading(HG_STORED);
    } while (d.client.store.sector == 0);
    CHECK(open_without(0, SECTOR / 2) == HG_OK && hg_last_write(&d.client).label == d.taken);
}

static void an_unreadable_unit_loses_nothing(void) {
    for (int last_is_pass = 0; last_is_pass < 2; last_is_pass++) {
        begin(__func__, HG_WAKE_BY_WRITES, false, true);
        write_reading(HG_STORED);
        write_reading(HG_STORED);
        d.client.pass.revoked[0].before = 7;
        hg_save_pass(&d.client);
        if (!last_is_pass) {
            write_reading(HG_STORED);
        }
        for (uint32_t at = 0, used = d.client.store.used; at < used; at += HG_FLASH_UNIT) {
            CHECK(open_without(at, at + HG_FLASH_UNIT) == HG_OK && d.client.pass.revoked[0].before == 7);
            CHECK(hg_last_write(&d.client).label == d.taken && hg_last_write(&d.client).outcome == HG_STORED);
        }
    }
}

static void a_sector_that_a_torn_erase_has_made_unreadable_stops_nothing(void) {
    static unsigned erases;
    static hg_wake wake;
    for (wake = HG_WAKE_BY_WRITES; wake <= HG_WAKE_BY_UDP; wake++) { /* two sectors, and three */
        begin(__func__, wake, false, true);
        d.client.pass.origin = 1; /* which the simulated authority does not state */
        write_reading(HG_STORED);
        for (erases = 0; erases < 4; erases++) {
            w.faults.erase_spoils = true;
            if (setjmp(w.power_cut) == 0) {
                while (d.taken < WRITES - 1) {
                    device_publish(1500);
                    device_run_for(20 * HG_SECOND);
                }
            }
            CHECK(!w.faults.erase_spoils);
            device_boot();
            device_run_for(20 * HG_SECOND);
            write_reading(d.taken % 17 == 16 ? HG_REFUSED : HG_STORED);
        }
    }
}

/* That version left no mark on a sector, and no origin in the pass. */
static void an_unreadable_sector_that_version_0_7_began_brings_no_older_state_back(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    do {
        write_reading(d.taken % 17 == 16 ? HG_REFUSED : HG_STORED);
    } while (d.client.store.sector == 0);
    memset(flash + SECTOR - HG_FLASH_UNIT, 0xff, HG_FLASH_UNIT);
    CHECK(open_without(SECTOR, 2 * SECTOR) == HG_ERR_FLASH);
}

/* Tells whether a boot has used the flash, and if so cuts the power as that begins. */
static bool tear_boot(void) {
    w.faults.power_cut = 1000;
    if (setjmp(w.power_cut) != 0) {
        w.faults.power_cut = 0;
        return true;
    }
    device_boot();
    w.faults.power_cut = 0;
    return false;
}

/* The write is so large that each save needs a sector of its own. */
static void cuts_in_two_boots_in_a_row_leave_a_state(void) {
    static unsigned program;
    for (program = 1;; program++) {
        begin(__func__, HG_WAKE_BY_WRITES, false, true);
        write_reading(HG_STORED);
        device_publish(LARGEST_WRITE - 8); /* so that the last program is more than padding */
        w.faults.weak_in = program;
        if (setjmp(w.power_cut) == 0) {
            device_boot();
            break;
        }
        CHECK(d.platform.sector_count == 2 && tear_boot());
        boot_with_weak_cell(true);
        CHECK(d.taken == 2 && device_is_pending());
    }
    CHECK(program > LARGEST_WRITE / 64);
}

/* The first cut falls at each program of a move to the other sector, and the second in the next erase. */
static void two_cuts_in_a_row_lose_neither_the_state_nor_the_pass(void) {
    static unsigned variant, program;
    for (variant = 0; variant < 8; variant++) {
        for (program = LARGEST_WRITE / 64;; program++) {
            begin(__func__, HG_WAKE_BY_WRITES, false, true);
            d.client.pass.origin = 1;
            d.client.pass.revoked[0].before = 7;
            write_reading(HG_STORED);
            device_publish(LARGEST_WRITE - 8);
            w.seed += variant;
            w.faults.error_correction = variant % 2;
            w.faults.weak_in = program;
            if (setjmp(w.power_cut) == 0) {
                device_boot();
                break;
            }
            w.faults.erase_spoils = true;
            if (setjmp(w.power_cut) == 0) {
                device_boot();
            }
            CHECK(!w.faults.erase_spoils);
            boot_with_weak_cell(true);
            CHECK(d.taken == 2 && device_is_pending() && d.client.pass.revoked[0].before == 7);
        }
        CHECK(program > LARGEST_WRITE / 64 + 8);
    }
}

/* A cut falls at each program of a move. The next boot or the one after it cannot read the new sector. */
static void a_move_that_one_boot_cannot_see_is_never_undone(void) {
    static unsigned hidden_first, program;
    for (hidden_first = 0; hidden_first < 2; hidden_first++) {
        for (program = 1;; program++) {
            begin(__func__, HG_WAKE_BY_WRITES, false, true);
            d.client.pass.origin = 1;
            write_reading(HG_STORED);
            d.client.store.used = SECTOR;
            if (!tear_reading(program)) {
                break;
            }
            weak.bit = 0;
            if (hidden_first) {
                hg_status status = open_without(SECTOR, 2 * SECTOR);
                uint64_t label = hg_last_write(&d.client).label;
                device_boot();
                CHECK(status == HG_ERR_FLASH || d.taken == label);
            } else {
                device_boot();
                CHECK(open_without(SECTOR, 2 * SECTOR) == HG_ERR_FLASH ||
                      hg_last_write(&d.client).label == d.taken);
            }
        }
    }
}

static void a_write_that_one_boot_has_not_found_stays_away(void) {
    for (unsigned program = 2, found = 0;; program++) {
        begin(__func__, HG_WAKE_BY_WRITES, false, true);
        write_reading(HG_STORED);
        if (!tear_reading(program)) {
            CHECK(program > 3 && found == 1); /* only if the cut fell in the parity */
            return;
        }
        boot_with_weak_cell(true);
        uint64_t taken = d.taken;
        found += taken == 2;
        boot_with_weak_cell(false);
        CHECK(d.taken == taken);
    }
}

static void a_write_that_was_given_up_is_never_pending_again(void) {
    static unsigned variant;
    for (variant = 0; variant < 2; variant++) {
        hg_outcome wanted = variant == 0 ? HG_WITHDRAWN : HG_UNKNOWN;
        begin(__func__, HG_WAKE_BY_WRITES, false, true);
        write_reading(HG_STORED);
        sleep_for(variant == 0 ? 6 * DAY : 0); /* without a ticket, nothing is sent */
        memset(w.faults.down, true, sizeof w.faults.down);
        write_reading(HG_NO_WRITE);
        w.faults.weak_in = 4; /* the last program of a state */
        if (setjmp(w.power_cut) == 0) {
            device_give_up();
        }
        CHECK(weak.bit != 0);
        boot_with_weak_cell(false);
        CHECK(hg_last_write(&d.client).outcome == wanted);
        boot_with_weak_cell(true);
        CHECK(hg_last_write(&d.client).outcome == wanted);
    }
}

static void run_command(size_t size, uint64_t life_ms) {
    cluster_add_command(size, life_ms);
    device_run_for(HG_MINUTE);
    CHECK(w.commands[w.command_count - 1].reported && w.position >= w.commands[w.command_count - 1].commit);
}

static void new_flash_runs_no_confirmed_command_after_a_salvage(void) {
    for (int variant = 0; variant < 2; variant++) {
        begin(__func__, HG_WAKE_BY_UDP, true, true);
        run_command(8, 0);
        run_command(8, 0);
        reset_flash();
        device_boot();
        device_run_for(HG_MINUTE);
        cluster_salvage(2, variant == 0 ? w.position : w.commands[0].commit, 0, 0);
        device_run_for(HG_HOUR);
        CHECK(d.doubtful == (unsigned)variant && d.missed == 1);
        run_command(8, 0);
    }
}

/* The simulated cluster checks that each advance names what the device has not run. */
static void a_command_that_was_not_run_is_not_confirmed_after_a_salvage(void) {
    for (int variant = 0; variant < 4; variant++) {
        bool oversized = variant % 2, foreign = variant / 2;
        begin(__func__, HG_WAKE_BY_UDP, true, true);
        run_command(8, 0);
        uint64_t position = w.position;
        run_command(oversized ? 3000 : 8, oversized ? 0 : 1);
        CHECK(!w.commands[1].run);
        uint64_t passed = w.commands[1].commit;
        cluster_salvage(2, position, foreign ? passed - 1 : cluster.commit, passed);
        device_run_for(HG_HOUR);
        run_command(8, 0);
    }
}

static void a_cancelled_command_is_reported_through_a_power_cut(void) {
    for (int variant = 0; variant < 2; variant++) {
        begin(__func__, HG_WAKE_BY_WRITES, true, true);
        write_reading(HG_STORED);
        cluster_add_command(8, 0);
        w.commands[0].cancelled = true;
        cluster_add_command(8, 0);
        device_publish(190);
        for (hg_event event; variant == 1 && d.client.reader.place.commit < w.commands[0].commit;) {
            CHECK(hg_poll(&d.client, &event) == HG_OK);
            d.client.reader.missed =
                event.type == HG_EVENT_COMMANDS_MISSED; /* as if another event came first */
            wait_until(w.now + 1);
        }
        if (variant == 1) {
            hg_save(&d.client);
            device_boot();
            device_publish(190);
        }
        device_run_for(20 * HG_SECOND);
        CHECK(d.missed == 1 && w.commands[1].run);
    }
}

static void use_credential_of(const char *origin) {
    char uri[128];
    (void)snprintf(uri, sizeof uri, "harrowgate://c1/v1/gateway?issued=1800000000000000000&origin=%s",
                   origin);
    credential.certificates[0] =
        make_certificate((uint8_t *)credential.certificates[0].data, "meter", uri, 0);
    device_boot();
}

static void a_test_cluster_s_commands_cast_no_doubt_on_the_real_one_s(void) {
    begin(__func__, HG_WAKE_BY_UDP, true, true);
    use_credential_of("7e57");
    cluster.commit += 1000000;
    run_command(8, 0);
    reset_cluster();
    cluster.id = 2;
    w.command_count = d.last_run = 0;
    w.position = 0;
    use_credential_of("4ea1");
    run_command(8, 0);
    CHECK(w.commands[0].run);
}

static void a_listener_on_tls_leaves_an_edge_that_is_cut_off(void) {
    begin(__func__, HG_WAKE_BY_TCP, true, true);
    w.faults.udp_blocked = true;
    write_reading(HG_STORED);
    w.faults.cut_off[d.client.connection.edge] = true;
    cluster_add_command(8, 0);
    device_run_for(HG_SECOND);
    write_reading(HG_STORED);
    CHECK(w.commands[0].run);
}

static void a_device_may_sleep_while_its_commands_are_put_off(void) {
    for (int variant = 0; variant < 2; variant++) {
        begin(__func__, HG_WAKE_BY_WRITES, true, true);
        w.faults.udp_blocked = variant == 1;
        write_reading(HG_STORED);
        cluster_add_command(8, 0);
        for (int reading = 0; reading < 4; reading++) {
            uint64_t woke = w.now;
            w.faults.reads_put_off = reading < 3;
            for (device_publish(190); device_is_pending() || hg_is_busy(&d.client); device_run_for(1)) {
                CHECK(w.now < woke + 20 * HG_SECOND);
            }
            sleep_for(reading == 2 ? 1 : 15 * HG_MINUTE);
        }
        CHECK(w.commands[0].run);
    }
}

static void a_day_of_refused_reads_takes_few_handshakes(void) {
    begin(__func__, HG_WAKE_BY_TCP, true, true);
    w.faults.udp_blocked = w.faults.reads_put_off = true;
    device_run_for(DAY);
    CHECK(w.dials < 8 * 24);
}

static void a_timer_that_jumps_ahead_stops_nothing(void) {
    static const unsigned days[] = {55, 57 * 365};
    for (unsigned variant = 0; variant < 4; variant++) {
        begin(__func__, variant / 2 ? HG_WAKE_BY_UDP : HG_WAKE_BY_WRITES, true, true);
        write_reading(HG_STORED);
        w.timer_ahead = days[variant % 2] * DAY;
        device_run_for(variant / 2 * HG_MINUTE);
        write_reading(HG_STORED);
        CHECK(w.renewals <= 1);
    }
}

static void a_timer_that_jumps_past_the_edges_certificates_is_put_right_by_the_ticket(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    credential.certificates[0] =
        make_certificate((uint8_t *)credential.certificates[0].data, "meter",
                         "harrowgate://c1/v1/gateway?issued=1800000000000000000", 260);
    device_boot();
    write_reading(HG_STORED);
    w.timer_ahead = DAY * 11 * 365;
    write_reading(HG_STORED);
}

static void a_timer_that_jumps_past_the_edges_certificates_stops_no_device_without_udp(void) {
    for (int reboots = 0; reboots < 2; reboots++) {
        begin(__func__, HG_WAKE_BY_WRITES, false, true);
        credential.certificates[0] =
            make_certificate((uint8_t *)credential.certificates[0].data, "meter",
                             "harrowgate://c1/v1/gateway?issued=1800000000000000000", 260);
        w.faults.udp_blocked = true;
        device_boot();
        write_reading(HG_STORED);
        device_run_for(HG_MINUTE);
        w.timer_ahead = DAY * 11 * 365;
        if (reboots) {
            device_boot();
        }
        write_reading(HG_STORED);
    }
}

static void jump_past_the_edges_certificates(const char *name) {
    begin(name, HG_WAKE_BY_WRITES, false, true);
    credential.certificates[0] =
        make_certificate((uint8_t *)credential.certificates[0].data, "meter",
                         "harrowgate://c1/v1/gateway?issued=1800000000000000000&topic=t", 12);
    w.faults.udp_blocked = w.faults.edges_end_soon = true;
    device_boot();
    write_reading(HG_STORED);
    sleep_for(20 * DAY);
    write_reading(HG_STORED);
    device_run_for(HG_MINUTE);
    w.timer_ahead = 45 * DAY;
}

static void a_short_jump_past_the_edges_certificates_is_put_right_by_a_renewal(void) {
    jump_past_the_edges_certificates(__func__);
    write_reading(HG_STORED);
    device_run_for(HG_HOUR);
    CHECK(w.renewals == 1);
}

/* Such an edge answers with a date of its choice, but has no signer. */
static void an_edge_that_has_ended_cannot_put_the_date_back(void) {
    jump_past_the_edges_certificates(__func__);
    w.faults.refusal = 1000;
    device_publish(190);
    device_run_for(HG_HOUR);
    CHECK(w.renewals == 0 && hg_date(&d.client) > FIRST_DATE + 65 * 86400);
    CHECK(!hg_trust_edge(&d.client, edge_certificate()) || d.client.connection.for_renewal);
}

static void a_command_that_is_slow_to_arrive_is_fetched_once(void) {
    begin(__func__, HG_WAKE_BY_WRITES, true, true);
    write_reading(HG_STORED);
    cluster_add_command(9000, 0);
    w.faults.stream_gap_ms = 2000;
    w.stream_packets = 0;
    device_publish(8);
    device_run_for(5 * HG_MINUTE);
    CHECK(w.commands[0].reported && w.stream_packets < 2 * 9000 / HG_MAX_DATAGRAM);
}

static void checks_that_all_fall_due_in_a_sleep_are_spread_again(void) {
    begin(__func__, HG_WAKE_BY_UDP, true, true);
    device_run_for(HG_HOUR);
    sleep_for(HG_HOUR);
    device_run_for(HG_MINUTE);
    for (unsigned edge = 0; edge < EDGES; edge++) {
        edge_restart(edge);
    }
    cluster_add_command(8, 0);
    device_run_for(10 * HG_MINUTE);
    CHECK(w.commands[0].run);
}

static void a_write_by_tls_does_not_wait_for_the_signer(void) {
    for (uint64_t renewing_for = 0; renewing_for <= HG_SECOND; renewing_for += HG_SECOND) {
        begin(__func__, HG_WAKE_BY_WRITES, false, true);
        write_reading(HG_STORED);
        sleep_for(55 * DAY);
        w.faults.signer_frozen = true;
        device_boot();
        device_run_for(renewing_for);
        device_publish(LARGEST_WRITE);
        device_run_for(2 * HG_SECOND);
        CHECK(d.outcomes[d.taken] == HG_STORED);
    }
}

static void an_edge_that_has_returned_soon_wakes_the_device(void) {
    for (hg_wake wake = HG_WAKE_BY_UDP; wake <= HG_WAKE_BY_TCP; wake++) {
        begin(__func__, wake, true, true);
        w.faults.down[0] = w.faults.down[1] = true;
        device_run_for(100 * HG_SECOND);
        w.faults.down[0] = w.faults.down[1] = false;
        device_run_for(10 * HG_SECOND);
        w.faults.down[2] = w.faults.down[3] = true;
        cluster_add_command(8, 0);
        device_run_for(2 * HG_SECOND);
        CHECK(w.commands[0].run);
    }
}

static void a_standby_that_has_missed_many_commands_is_registered_again(void) {
    begin(__func__, HG_WAKE_BY_UDP, true, true);
    device_run_for(HG_MINUTE);
    const hg_post *standby = &d.client.posts[(d.client.lead.post->number + 1) % HG_LINES];
    unsigned edge = standby->edge;
    w.faults.down[edge] = true;
    edge_restart(edge);
    for (int i = 0; i < 5; i++) {
        cluster_add_command(8, 0);
        device_run_for(5 * HG_SECOND);
    }
    CHECK(standby->edge != edge || standby->state != HG_POST_REGISTERED);
}

/* Lays the first sector out as version 0.7.0 did, and returns how much of it is then used. */
static uint32_t remove_parities(void) {
    uint32_t at = 0;
    while (flash[at] == 'H') {
        at += (20 + hg_u32_at(flash + at + 8) + HG_FLASH_UNIT - 1) / HG_FLASH_UNIT * HG_FLASH_UNIT;
        memmove(flash + at, flash + at + HG_FLASH_UNIT, SECTOR - at - HG_FLASH_UNIT);
    }
    return at;
}

static void flash_without_parities_opens_and_brings_no_older_state_back(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    write_reading(HG_STORED);
    write_reading(HG_STORED);
    uint32_t used = remove_parities();
    static uint8_t saved[sizeof flash];
    memcpy(saved, flash, sizeof flash);
    for (uint32_t at = 0; at < used - 64; at += HG_FLASH_UNIT) {
        CHECK(open_without(at, at + HG_FLASH_UNIT) == HG_ERR_FLASH ||
              hg_last_write(&d.client).outcome == HG_STORED);
        memcpy(flash, saved, sizeof flash);
    }
    device_boot();
    CHECK(d.taken == 2 && write_reading(HG_STORED) == 1);
    device_boot();
    CHECK(d.taken == 3 && !device_is_pending());
}

/* Devices in the field have this layout, so no change may alter it without a new version. */
static void the_layout_of_flash_stays(void) {
    begin(__func__, HG_WAKE_BY_WRITES, true, true);
    hg_client *c = &d.client;
    c->seen = 1;
    c->link = (hg_link){.date_offset = 2, .trip = 3, .edge = 4, .misses = 5};
    c->writer = (hg_writer){{6, HG_STORED, 7, 8, 9, 10}, {11}, {12}, {13}, 14, true, 15, 16, .size = 0};
    c->reader = (hg_reader){17, {18, 19, 20}, 21, 22, true, 23, 24, false, .newest = 0};
    c->pass = (hg_pass){{25}, 26, {27}, 28, 29, 1, {30}, {31}, {{32, 33}}, 34, true, 0};
    hg_save_pass(c);
    CHECK(c->store.used == 496 + 2 * HG_FLASH_UNIT);
    CHECK(hg_crc32(0, hg_bytes_of(flash, c->store.used)) == 0xe5975a26);
    CHECK(remove_parities() == 496 && hg_crc32(0, hg_bytes_of(flash, 496)) == 0x10aa195f);
}

/* An open bug, which a Go test reports. */
static int print_lateness_after_udp_became_blocked(void) {
    begin(__func__, HG_WAKE_BY_WRITES, false, true);
    write_reading(HG_STORED);
    memset(w.faults.down, true, sizeof w.faults.down);
    device_publish(190);
    device_run_for(HG_HOUR);
    w.faults.udp_blocked = true;
    for (unsigned dials = w.dials; w.dials == dials;) {
        device_run_for(HG_SECOND);
    }
    device_run_for(2 * HG_MINUTE);
    memset(w.faults.down, false, sizeof w.faults.down);
    unsigned seconds = 0;
    for (; device_is_pending(); seconds++) {
        device_run_for(HG_SECOND);
    }
    return printf("%us", seconds) < 0;
}

int main(int count, char **arguments) {
    if (count > 1 && strcmp(arguments[1], "lateness") == 0) {
        return print_lateness_after_udp_became_blocked();
    }
    a_reading_after_a_pause_takes_one_datagram_and_two_saves();
    a_device_that_has_lost_its_clock_asks_first();
    a_write_that_was_never_sent_is_not_unknown();
    a_write_after_a_salvage_is_stored_unless_it_was_repeated_in_a_silence();
    a_write_whose_first_answer_is_lost_still_brings_a_command();
    two_dead_edges_do_not_delay_a_command();
    a_lead_brings_a_command_in_half_a_round_trip();
    an_edge_s_certificate_is_judged_by_a_date_that_can_be_believed();
    a_listener_without_udp_still_reads_now_and_then();
    a_day_without_edges_costs_under_a_megabyte_and_a_half();
    an_old_failure_does_not_slow_a_dial();
    a_hint_after_a_long_outage_is_followed_at_once();
    a_certificate_is_renewed_in_the_fifth_sixth_of_its_life();
    a_device_without_a_ticket_writes_and_renews();
    a_device_with_neither_a_clock_nor_udp_renews();
    a_ticket_without_prefixes_still_serves_for_writing();
    a_renewal_may_change_nothing_but_its_dates();
    a_certificate_s_end_is_read_in_any_month();
    division_agrees_with_the_compiler_s();
    a_topic_is_utf8_without_controls();
    the_least_sector_holds_the_largest_write_and_ticket();
    a_decayed_bit_loses_nothing();
    a_half_charged_cell_doubles_nothing_however_it_reads();
    a_cell_that_reads_differently_within_a_boot_spoils_nothing();
    a_doubtful_command_never_comes_again_as_a_command();
    a_record_that_version_0_7_put_after_a_torn_header_is_found();
    a_read_that_fails_in_passing_brings_no_older_state_back();
    flash_that_is_unreadable_for_one_boot_brings_no_older_state_back();
    an_older_sector_that_is_partly_unreadable_stops_nothing();
    an_unreadable_unit_loses_nothing();
    a_sector_that_a_torn_erase_has_made_unreadable_stops_nothing();
    an_unreadable_sector_that_version_0_7_began_brings_no_older_state_back();
    cuts_in_two_boots_in_a_row_leave_a_state();
    two_cuts_in_a_row_lose_neither_the_state_nor_the_pass();
    a_move_that_one_boot_cannot_see_is_never_undone();
    a_write_that_one_boot_has_not_found_stays_away();
    a_write_that_was_given_up_is_never_pending_again();
    new_flash_runs_no_confirmed_command_after_a_salvage();
    a_command_that_was_not_run_is_not_confirmed_after_a_salvage();
    a_cancelled_command_is_reported_through_a_power_cut();
    a_test_cluster_s_commands_cast_no_doubt_on_the_real_one_s();
    a_listener_on_tls_leaves_an_edge_that_is_cut_off();
    a_device_may_sleep_while_its_commands_are_put_off();
    a_day_of_refused_reads_takes_few_handshakes();
    a_timer_that_jumps_ahead_stops_nothing();
    a_timer_that_jumps_past_the_edges_certificates_is_put_right_by_the_ticket();
    a_timer_that_jumps_past_the_edges_certificates_stops_no_device_without_udp();
    a_short_jump_past_the_edges_certificates_is_put_right_by_a_renewal();
    an_edge_that_has_ended_cannot_put_the_date_back();
    a_command_that_is_slow_to_arrive_is_fetched_once();
    checks_that_all_fall_due_in_a_sleep_are_spread_again();
    a_write_by_tls_does_not_wait_for_the_signer();
    an_edge_that_has_returned_soon_wakes_the_device();
    a_standby_that_has_missed_many_commands_is_registered_again();
    flash_without_parities_opens_and_brings_no_older_state_back();
    the_layout_of_flash_stays();
    return 0;
}
