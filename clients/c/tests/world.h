/* A simulated device, network and cluster, in portable C. One seed decides everything, on any processor. */
#ifndef WORLD_H
#define WORLD_H

#include "../src/client.h"
#include "check.h"

#include <setjmp.h>

enum {
    EDGES = 4,
    SECTOR = 12288,
    SECTORS = 3,
    LARGEST_WRITE = 10000,
    LARGEST_FRAME = LARGEST_WRITE + 512,
    WRITES = 256,  /* in one run, at most */
    COMMANDS = 64, /* the same */
    FIRST_DATE = 1800000000,
    CERTIFICATE_DAYS = 60
};

#define DAY (UINT64_C(24) * HG_HOUR)

/* Chances are in thousandths. */
typedef struct {
    unsigned loss, duplicate, late, broken_stream, refusal, power_cut, bad_flash, slow_command, hostile;
    bool tickets_lack_prefixes, may_not_read, no_exporter, udp_blocked, down[EDGES];
    bool cut_off[EDGES]; /* from the replicas */
    bool reads_put_off;  /* at every edge */
    bool signer_frozen;
    bool edges_end_soon;    /* their certificates, 60 days after FIRST_DATE */
    unsigned weak_in;       /* the power fails at the end of this program from now, unless it is 0 */
    bool error_correction;  /* a read fails if it has a cell that reads badly */
    bool erase_spoils;      /* the power fails in the next erase, and leaves the whole sector unreadable */
    unsigned stream_gap_ms; /* between the packets of a connection to the device */
} faults;

typedef struct {
    uint64_t commit, expires;
    size_t size;
    bool notice_sent; /* so the cluster does not count it as delivered */
    bool cancelled;   /* after a salvage */
    bool run, reported;
} command;

typedef struct {
    uint64_t seed, now, boot_time;
    uint64_t timer_ahead;
    hg_bytes script; /* a fuzzer's bytes, which are drawn before the seed's */
    faults faults;
    jmp_buf power_cut;
    uint64_t trace; /* a hash of all that the device has sent and saved */

    unsigned requests, stream_packets, dials, erases, saves, renewals;

    /* What the cluster knows, and the device must not contradict. */
    unsigned runs[WRITES];
    uint64_t commits[WRITES], last_run;
    bool unprovable[WRITES]; /* the cluster has been unable to say whether it ran */
    command commands[COMMANDS];
    unsigned command_count;
    uint64_t position;
} world;

extern world w;

/* platform.c */
void reset_world(uint64_t seed);
uint64_t draw(uint64_t limit);
bool chance(unsigned thousandths);
uint64_t mix(uint64_t hash, hg_bytes bytes);
/* A new boot's platform. */
hg_platform boot_platform(bool clock_kept);
/* Stand-ins that detect any change, and hide nothing. */
void toy_sha256(void *context, hg_bytes data, uint8_t out[HG_SHA256_SIZE]);
void toy_seal(void *context, const uint8_t *key, const uint8_t *nonce, hg_bytes additional, uint8_t *text,
              size_t size);
bool toy_open(void *context, const uint8_t *key, const uint8_t *nonce, hg_bytes additional, uint8_t *text,
              size_t size);
/* Makes as much of a certificate as the library reads. It ends 60 days after FIRST_DATE, and so many more. */
hg_bytes make_certificate(uint8_t out[512], const char *name, const char *uri, unsigned further_months);
hg_bytes own_certificate(uint8_t out[512], unsigned renewals);
extern hg_chain credential;

/* flash.c */
typedef struct {
    uint32_t address;
    uint8_t bit;      /* 0 if there is none */
    bool reads_badly; /* in this boot */
    bool flickers;    /* in this boot, at each read anew */
} torn_cell;

extern torn_cell weak;
extern uint8_t flash[SECTORS * SECTOR];
void reset_flash(void);
void add_flash(hg_platform *platform);

/* network.c. A way is UDP, TLS, or a line's number. */
enum {
    UDP = -2,
    TLS = -1
};

typedef struct {
    int way;
    unsigned edge, connection; /* the last is the boot, for UDP */
} route;

void reset_network(void);
void add_network(hg_platform *platform);
void send_to_device(route to, hg_bytes bytes);
void break_connections(unsigned edge);
/* Lets time pass, until then or until something reaches the device. */
void wait_until(uint64_t time);

/* edge.c */
void reset_edges(void);
void edge_accept(route from, bool for_renewal);
void edge_receive(route from, hg_bytes bytes);
void edge_restart(unsigned edge);
/* Returns when it is next due. */
uint64_t edge_wake_listeners(void);
hg_bytes edge_certificate(void);
void edge_export(unsigned connection, uint8_t *out, size_t size);

/* cluster.c. Each request's answer is appended as a frame's body. */
typedef struct {
    uint8_t id;
    uint64_t commit, history_began;
} cluster_facts;

extern cluster_facts cluster;
void reset_cluster(void);
void cluster_submit(hg_input request, hg_output *answer, bool by_datagram);
void cluster_fetch(hg_input request, hg_output *answer, uint64_t waited_ms);
void cluster_position(hg_input request, hg_output *answer);
uint64_t cluster_newest_command(void);
void cluster_add_command(size_t size, uint64_t life_ms);
void cluster_meet_rival(void);
void cluster_evict(void);
void cluster_go_back(bool new_id);
/* Goes back to a disk that has so many commands and that position, and knows the places through a commit
 * number. */
void cluster_salvage(unsigned commands, uint64_t position, uint64_t shared_through, uint64_t floor);

/* device.c: a program on the library, which checks each event against the cluster's knowledge. */
typedef struct {
    hg_client client;
    hg_platform platform;
    hg_wake wake;
    bool listens, clock_kept;
    uint64_t published; /* the last label that hg_publish has been given */
    uint64_t taken;     /* and the last that it has taken */
    hg_outcome outcomes[WRITES];
    unsigned last_run; /* of the commands that it has run or been told were doubtful, plus one */
    unsigned doubtful, expired, missed;
} device;

extern device d;
void reset_device(hg_wake wake, bool listens, bool clock_kept);
void device_boot(void);
void device_publish(size_t size);
void device_give_up(void);
bool device_is_pending(void);
void device_run_for(uint64_t ms);

/* story.c: plays a random life, heals everything, and requires that all is then finished. */
void play_story(uint64_t seed, hg_bytes script, unsigned hostile);

#endif
