// A network between namespaces, in which each host's interface passes only so many packets a second.
//
//   network SETTINGS ADDRESS...
//
// It makes a TUN device t0, t1... for each address, which the caller moves into that host's namespace.
// The third byte of an address is its site. Packets between two of the sites 1 to 3 take 5 ms, and all others none.
// SETTINGS is a file with a struct host for each address, which the caller may change at any time.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MAX_HOSTS = 64, CLUSTER_SITES = 3, BUCKET = 100, READS_A_TURN = 256 };
enum excess { OVERFLOWS_THE_DRIVER, LOST_AFTER_SENDING, LOST_BEFORE_ARRIVAL };

struct host {
	volatile uint64_t rate;   // packets a second, or 0 for any number
	volatile uint64_t excess; // what becomes of the others
	volatile uint64_t loss;   // millionths, whatever the load: of a server's packets to other sites, or of another host's both ways
};

struct packet {
	struct packet *next;
	double due;
	int to, size;
	unsigned char data[];
};

static struct host *hosts;
static int total, devices[MAX_HOSTS];
static uint32_t addresses[MAX_HOSTS];
static double tokens[MAX_HOSTS];
static struct packet *first, *last; // on their way between sites

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

static int site(int i) { return ntohl(addresses[i]) >> 8 & 255; }

// passes takes a token, if host i has a limit of that kind.
static int passes(int i, enum excess kind) {
	if (!hosts[i].rate || hosts[i].excess != kind) return 1;
	if (tokens[i] < 1) return 0;
	tokens[i]--;
	return 1;
}

// A turn that came late makes up for that, so that the rate does not depend on this machine.
static void refill(int i, double passed) {
	struct host *h = &hosts[i];
	double most = h->excess == OVERFLOWS_THE_DRIVER ? 2 + h->rate * (passed < 0.02 ? passed : 0.02) : BUCKET;
	if ((tokens[i] += h->rate * passed) > most) tokens[i] = most;
}

static void deliver(int to, unsigned char *data, int size) {
	if (passes(to, LOST_BEFORE_ARRIVAL)) (void)!write(devices[to], data, size);
}

static void route(int from, unsigned char *data, int size, double t) {
	int to = 0;
	while (to < total && memcmp(&addresses[to], data + 16, 4)) to++;
	if (to == total) return;
	if (site(to) != site(from) && (uint64_t)random() % 1000000 < hosts[site(to) > CLUSTER_SITES ? to : from].loss) return;
	if (site(from) > CLUSTER_SITES || site(to) > CLUSTER_SITES || site(to) == site(from)) return deliver(to, data, size);
	struct packet *p = malloc(sizeof *p + size);
	if (!p) abort();
	*p = (struct packet){NULL, t + 0.005, to, size};
	memcpy(p->data, data, size);
	*(first ? &last->next : &first) = p;
	last = p;
}

// carry takes what a host has sent, and reports whether more may be waiting.
static int carry(int i, double t) {
	unsigned char data[65536];
	for (int n = 0; n < READS_A_TURN; n++) {
		if (hosts[i].rate && hosts[i].excess == OVERFLOWS_THE_DRIVER && tokens[i] < 1) return 0;
		int size = read(devices[i], data, sizeof data);
		if (size < 28) return 0;
		if (data[0] == 0x45 && passes(i, OVERFLOWS_THE_DRIVER) && passes(i, LOST_AFTER_SENDING)) route(i, data, size, t);
	}
	return 1;
}

// One thread serves the cluster's hosts, and one all others. They share only the tokens of a limit on arrivals, where a lost update does no harm.
static void *serve(void *cluster) {
	prctl(PR_SET_TIMERSLACK, 1);
	for (double before = now();;) {
		double t = now();
		int busy = 0;
		for (int i = 0; i < total; i++) {
			if ((site(i) <= CLUSTER_SITES) != !!cluster) continue;
			refill(i, t - before);
			busy |= carry(i, t);
		}
		while (cluster && first && first->due <= t) {
			struct packet *p = first;
			deliver(p->to, p->data, p->size);
			first = p->next;
			free(p);
		}
		before = t;
		if (!busy) usleep(cluster ? 200 : 400);
	}
}

int main(int argc, char **argv) {
	total = argc - 2;
	if (total < 1 || total > MAX_HOSTS) return fputs("usage: network SETTINGS ADDRESS...\n", stderr), 2;
	hosts = mmap(NULL, total * sizeof *hosts, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
	if (hosts == MAP_FAILED) return perror(argv[1]), 1;
	for (int i = 0; i < total; i++) {
		struct ifreq r = {.ifr_flags = IFF_TUN | IFF_NO_PI};
		snprintf(r.ifr_name, sizeof r.ifr_name, "t%d", i);
		addresses[i] = inet_addr(argv[2 + i]);
		if ((devices[i] = open("/dev/net/tun", O_RDWR | O_NONBLOCK)) < 0 || ioctl(devices[i], TUNSETIFF, &r)) return perror("/dev/net/tun"), 1;
	}
	puts("ready");
	fflush(stdout);
	pthread_t others;
	pthread_create(&others, NULL, serve, NULL);
	serve(&others);
}
