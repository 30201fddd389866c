/* Harrowgate's client for small devices. It publishes writes exactly once and in order, hears commands, and
 * renews its certificate. It has no heap, thread or I/O of its own. Call it from one thread at a time. */
#ifndef HARROWGATE_H
#define HARROWGATE_H

#include "harrowgate_platform.h"

#ifdef __cplusplus
extern "C" {
#endif

#define HG_MAX_EDGES 32
#define HG_MAX_TOPIC 255
#define HG_MAX_PAYLOAD 262144
#define HG_NEVER UINT64_MAX

/* The size of hg_config.write_buffer, for writes whose topic and payload have so many bytes together. */
#define HG_WRITE_BUFFER(bytes) ((bytes) + 13)
/* The size of hg_config.command_buffer, for commands whose topic, sender's name, headers and payload have so
 * many. */
#define HG_COMMAND_BUFFER(bytes) ((bytes) + 136)
/* The least hg_platform.sector_size for a write buffer of that size. */
#define HG_LEAST_SECTOR(write_buffer) ((write_buffer) + 1280)

typedef enum {
    HG_OK,
    HG_ERR_CONFIG,       /* from hg_open: a setting is missing or out of range */
    HG_ERR_CREDENTIAL,   /* from hg_open: the certificate is not one of Harrowgate's */
    HG_ERR_OTHER_DEVICE, /* from hg_open: the flash holds the state of another credential's name */
    HG_ERR_NEWER_STATE,  /* from hg_open: a later version of the library has written the flash */
    HG_ERR_FLASH,        /* the client has stopped: call hg_close, and hg_open again */
    HG_ERR_BUSY,         /* the write before has no outcome yet, or its outcome has not been polled */
    HG_ERR_TOPIC,        /* it must be 1 to 255 bytes of UTF-8, without control characters */
    HG_ERR_TOO_LARGE,    /* for the write buffer or the cluster; from hg_open, the pending write is */
    /* The rest come only with HG_EVENT_TROUBLE. The client keeps trying. */
    HG_ERR_UNREACHABLE,    /* a connection to an edge has failed */
    HG_ERR_REJECTED,       /* an edge and the device do not accept each other's certificates */
    HG_ERR_REVOKED,        /* the device's certificate */
    HG_ERR_FORBIDDEN,      /* the credential is not a gateway's, or may not follow the prefix */
    HG_ERR_POSITION,       /* the position's name is in use for another prefix, or there are too many names */
    HG_ERR_UNTRUSTED_EDGE, /* the edge's certificate has ended or is revoked, or its cluster is replaced */
    HG_ERR_PROTOCOL,       /* an edge has sent something malformed, or says that the device has */
    HG_ERR_RENEWAL         /* the certificate is due for renewal, and an attempt has failed */
} hg_status;

/* Returns a sentence for a log. */
const char *hg_describe(hg_status status);

/* How the device learns that a command waits. */
typedef enum {
    HG_WAKE_BY_WRITES, /* from the answer to its next write, so it may sleep in between */
    HG_WAKE_BY_UDP,    /* at once, on a network without NAT */
    HG_WAKE_BY_TCP     /* at once, on any network, over up to three idle connections */
} hg_wake;

/* All that this points to must last as long as the client. */
typedef struct {
    const hg_platform *platform;
    unsigned edge_count;
    uint8_t *write_buffer; /* see HG_WRITE_BUFFER */
    size_t write_buffer_size;

    /* To hear commands. Without a prefix the rest of this group is ignored. */
    const char *command_prefix;
    const char *position_name; /* under which the cluster keeps the device's position; "commands" if NULL */
    uint8_t *command_buffer;   /* see HG_COMMAND_BUFFER */
    size_t command_buffer_size;
    hg_wake wake;
    /* How long a way of being woken stays silent before it is checked, up to 1,800. Keep it below the time
     * after which the carrier forgets an idle flow. With 0 it is 1,200 by TCP, and 1,800 by UDP. */
    unsigned check_seconds;

    /* To renew the certificate. 4 KiB is enough, or 12 KiB under an authority of your own. */
    uint8_t *renewal_buffer;
    size_t renewal_buffer_size;
} hg_config;

typedef enum {
    HG_NO_WRITE,  /* the device has never published */
    HG_PENDING,   /* no outcome yet */
    HG_STORED,    /* it ran, once */
    HG_REFUSED,   /* it did not run, and never will: see hg_write.cause */
    HG_WITHDRAWN, /* it did not run, and never will: hg_give_up came before it was sent */
    HG_UNKNOWN    /* it may have run, at most once. Publishing it again may double it. */
} hg_outcome;

#define HG_CAUSE_NO_RIGHT 1 /* to the topic */
#define HG_CAUSE_TOO_MANY_TOPICS 2

typedef struct {
    uint64_t label; /* as given to hg_publish */
    hg_outcome outcome;
    uint8_t cause; /* of a refusal, or 0 if the cluster no longer knows */
    /* Of a stored write. commit and offset are 0 if the cluster still knows that it ran, but not where. */
    uint64_t commit, offset, session;
} hg_write;

/* Its bytes lie in the command buffer until hg_command_done. */
typedef struct {
    uint64_t commit;
    hg_bytes topic, sender, payload;
    hg_bytes headers; /* see hg_next_header */
} hg_command;

typedef enum {
    HG_EVENT_NONE,    /* call hg_poll again at wake_at, or as soon as the platform has received anything */
    HG_EVENT_OUTCOME, /* of the pending write: see write */
    /* These four set command, and must be answered by hg_command_done. Carry out only the first. */
    HG_EVENT_COMMAND,
    HG_EVENT_DOUBTFUL_COMMAND,  /* it may have been handed out before, as just before a power cut */
    HG_EVENT_EXPIRED_COMMAND,   /* or cancelled; it has no payload */
    HG_EVENT_OVERSIZED_COMMAND, /* for the command buffer; only its commit is set */
    HG_EVENT_COMMANDS_MISSED,   /* the cluster has dropped or lost some that the device may not have had */
    HG_EVENT_RENEWED,           /* the certificate */
    HG_EVENT_TROUBLE            /* see trouble */
} hg_event_type;

typedef struct {
    hg_event_type type;
    uint64_t wake_at; /* on the platform's timer, or HG_NEVER */
    hg_write write;
    hg_command command;
    hg_status trouble;
} hg_event;

#include "harrowgate_private.h" /* defines hg_client, so that you can allocate one */

/* Loads the state from flash, or begins a new one on flash that has none. It may save, and sends nothing. */
hg_status hg_open(hg_client *client, const hg_config *config);

/* Closes the connections, and stops listening. It saves nothing, so cutting the power is as safe. */
void hg_close(hg_client *client);

/* Takes one write. With HG_OK it is in flash, and hg_poll carries it to an outcome through any reboot. label
 * is yours, and is saved in the same step: number your readings with it. After HG_ERR_FLASH, hg_last_write
 * tells at the next hg_open whether it was taken. After any other error it was not. */
hg_status hg_publish(hg_client *client, uint64_t label, const char *topic, const void *payload, size_t size);

/* Returns the newest write that hg_publish has taken, in this boot or an earlier one. */
hg_write hg_last_write(const hg_client *client);

/* Ends the pending write, if any, as HG_WITHDRAWN or HG_UNKNOWN. hg_poll then reports that. */
hg_status hg_give_up(hg_client *client);

/* Receives, sends what is due, and gives one event. Call it until that is HG_EVENT_NONE, also after each of
 * the other calls. Returns HG_OK or HG_ERR_FLASH. */
hg_status hg_poll(hg_client *client, hg_event *event);

/* Tells whether the client is waiting for the network. If not, the device may turn off its radio or its
 * power. A read of commands that the cluster has kept waiting for 5 s does not count. */
bool hg_is_busy(const hg_client *client);

/* Tells whether the command has expired since it was handed out. Ask just before a slow device acts. */
bool hg_command_expired(hg_client *client);

/* Notes in flash that the command has been dealt with. hg_poll then confirms it, and fetches the next. */
hg_status hg_command_done(hg_client *client);

/* Takes the first header off a command's headers. Returns false if there is none. */
bool hg_next_header(hg_bytes *headers, hg_bytes *name, hg_bytes *value);

#ifdef __cplusplus
}
#endif
#endif
