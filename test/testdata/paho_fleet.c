// Paho clients that publish at QoS 2 until standard input ends, and then print how much each has.
// The arguments, the payloads and the output are those of paho_fleet.py.
//
// Each client is a process, since the library has one lock for all. It logs to NAME.log beside its
// credential: "connected", "sent NUMBER ID PAYLOAD", and "completed NUMBER" once the PUBCOMP has come.

#include <MQTTClient.h>
#include <libgen.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { WINDOW = 20, MAX_EDGES = 16 };

static char *edges[MAX_EDGES];
static int edge_count;

// These are one client's.
static MQTTClient client;
static FILE *journal;
static int published, connections, unfinished_count;
static struct { int number, id; } unfinished[WINDOW];

static void require(int holds, const char *what) {
	if (!holds) {
		fprintf(stderr, "paho_fleet: cannot %s\n", what);
		exit(1);
	}
}

static long milliseconds(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int input_has_ended(void) { return poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 0) > 0; }

static void reconnect(const char *pem) {
	MQTTClient_SSLOptions tls = MQTTClient_SSLOptions_initializer;
	MQTTClient_connectOptions options = MQTTClient_connectOptions_initializer;
	tls.trustStore = tls.keyStore = pem;
	options.ssl = &tls;
	options.MQTTVersion = MQTTVERSION_3_1_1;
	options.cleansession = options.reliable = 0;
	options.maxInflightMessages = WINDOW;
	options.connectTimeout = 10;
	options.serverURIs = &edges[rand() % edge_count];
	options.serverURIcount = 1;
	usleep(50000 + rand() % 450000);
	if (MQTTClient_connect(client, &options) == MQTTCLIENT_SUCCESS) {
		connections++;
		fprintf(journal, "connected\n");
	}
}

// Paho reports success for each message that it has kept, even if sending it has failed.
static void publish(const char *topic) {
	for (int left = 1 + rand() % 6; left > 0 && unfinished_count < WINDOW; left--) {
		char payload[16];
		int id, size = snprintf(payload, sizeof payload, "%d", published / 4);
		if (MQTTClient_publish(client, topic, size, payload, 2, 0, &id) != MQTTCLIENT_SUCCESS) return;
		fprintf(journal, "sent %d %d %s\n", published, id, payload);
		unfinished[unfinished_count].number = published++;
		unfinished[unfinished_count++].id = id;
	}
}

static void note_completed(void) {
	MQTTClient_deliveryToken *pending;
	require(MQTTClient_getPendingDeliveryTokens(client, &pending) == MQTTCLIENT_SUCCESS, "list the unfinished messages");
	int kept = 0;
	for (int i = 0; i < unfinished_count; i++) {
		int found = 0;
		for (int j = 0; pending && pending[j] != -1; j++) found |= pending[j] == unfinished[i].id;
		if (found) unfinished[kept++] = unfinished[i];
		else fprintf(journal, "completed %d\n", unfinished[i].number);
	}
	unfinished_count = kept;
	MQTTClient_free(pending);
}

// The device closes begun once it has published.
static void run_device(const char *pem, int begun) {
	char *stem = strndup(pem, strlen(pem) - strlen(".pem")), path[4096], topic[256];
	snprintf(path, sizeof path, "%s.log", stem);
	snprintf(topic, sizeof topic, "fleet/%s", basename(stem));
	journal = fopen(path, "w");
	require(journal != NULL, "make a log");
	require(MQTTClient_create(&client, edges[0], "device", MQTTCLIENT_PERSISTENCE_NONE, NULL) == MQTTCLIENT_SUCCESS, "make a client");
	for (long due = 0; !input_has_ended() || unfinished_count > 0; note_completed()) {
		if (!MQTTClient_isConnected(client)) {
			reconnect(pem);
		} else if (!input_has_ended() && milliseconds() >= due) {
			due = milliseconds() + rand() % 2000;
			publish(topic);
		} else {
			MQTTClient_yield();
		}
		if (published > 0 && begun >= 0) {
			close(begun);
			begun = -1;
		}
	}
	printf("%s %d %d\n", basename(stem), published, connections);
}

int main(int count, char **arguments) {
	for (char *edge = strtok(arguments[1], ","); edge && edge_count < MAX_EDGES; edge = strtok(NULL, ",")) {
		edges[edge_count] = malloc(strlen(edge) + sizeof "ssl://");
		sprintf(edges[edge_count++], "ssl://%s", edge);
	}
	int begun[2], status, failed = 0;
	require(pipe(begun) == 0, "make a pipe");
	for (int i = 2; i < count; i++) {
		pid_t device = fork();
		require(device >= 0, "start a device");
		if (device == 0) {
			prctl(PR_SET_PDEATHSIG, SIGKILL);
			signal(SIGPIPE, SIG_IGN);
			srand(getpid());
			run_device(arguments[i], begun[1]);
			return 0;
		}
	}
	close(begun[1]);
	require(read(begun[0], &status, 1) == 0, "wait for the devices");
	printf("publishing\n");
	fflush(stdout);
	while (wait(&status) > 0) failed |= status != 0;
	return failed;
}
