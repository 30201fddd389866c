/* The client's memory. Only the library may use these fields. harrowgate.h includes this file.
 * Times are on the platform's timer, in milliseconds. Dates are the cluster's, in Unix seconds. */
#ifndef HARROWGATE_PRIVATE_H
#define HARROWGATE_PRIVATE_H

#define HG_ID_SIZE 16 /* of a cluster's id, and of a registration's nonce */
#define HG_ECHO_SIZE 8
#define HG_MAX_TICKET 512
#define HG_DISTRUSTED 8 /* replaced clusters, and revoked edges, that are remembered */
#define HG_SENT 16      /* datagrams whose replies are awaited */

/* src/store.c */
typedef struct {
    uint32_t sector, used; /* where the next record goes */
    uint32_t sequence;     /* of the newest record */
    uint32_t mark;         /* the address of that sector's last unit while that is erased, or else 0 */
    bool pass_misplaced;   /* the newest pass is not in that sector */
    bool ends_torn;        /* when it was scanned, the last save was not whole */
    bool goes_by_mark;     /* only the missing mark showed that what it could not read is older */
    /* src/saved.c: fields of the state that flash holds in another form than the client does. */
    uint8_t outcome, due;
    uint64_t saved_at;
} hg_store;

/* src/writer.c */
typedef struct {
    hg_write write;
    uint8_t id[4];                /* in every nonce: the voucher is this writer's */
    uint8_t finished[HG_ID_SIZE]; /* the nonce of the last session */
    uint8_t nonce[HG_ID_SIZE];    /* of the present registration */
    uint64_t since;               /* the same */
    bool bound;                   /* that registration has the pending write, and may have been sent */
    uint64_t next_since, voucher_until;
    uint32_t size; /* of the pending write, in the write buffer */

    /* Not saved. */
    bool asking;         /* the registration is empty, and asks for a since */
    bool unreported;     /* the outcome */
    uint64_t began;      /* when the registration was first sent in this boot */
    uint64_t sure_until; /* next_since is safe until then without a voucher */
    bool sent_before;    /* the write, under another nonce or in an earlier boot */
    bool sent_blind;     /* the registration was repeated while a copy was unaccounted for */
    uint32_t unaccounted;
} hg_writer;

typedef struct {
    uint64_t commit, view, accepted;
} hg_place;

/* src/reader.c and src/position.c */
typedef struct {
    uint32_t subject; /* a hash of the prefix and the position's name */
    hg_place place;   /* every command through here has been dealt with; 0 to go on from the position */
    uint64_t handed;  /* the highest commit number that may have been handed out as a command */
    uint64_t made;    /* of the named position, or 0 until that is open */
    bool owed;        /* the position has yet to be advanced to the place */
    uint64_t withheld_after, withheld_through; /* commands in this range were passed without being run */
    bool missed;                               /* HG_EVENT_COMMANDS_MISSED is due */

    /* Not saved. */
    uint64_t newest;         /* a reason to read, if it is above the place */
    uint64_t resume_at;      /* after the cluster has refused the prefix or the position */
    uint64_t last_id;        /* of any request */
    uint64_t first_id;       /* answers to earlier fetches are of another place */
    uint64_t position_id;    /* of the present Position */
    hg_event_type holding;   /* the kind of command in the buffer, or HG_EVENT_NONE */
    hg_command command;      /* that command */
    hg_place next;           /* the place after it */
    uint64_t expires;        /* when it does */
    bool reported, withheld; /* that command */
    bool fetched_again;      /* a command that expired on the way */
    bool unsaved;            /* it has learnt something that would spare the next boot a request */
} hg_reader;

typedef struct {
    uint32_t edge;   /* the number in its name */
    uint64_t before; /* its certificates that were issued before this, in Unix nanoseconds */
} hg_revocation;

/* What handshakes have brought. It is saved apart, since it changes only every few days. */
typedef struct {
    uint8_t cluster[HG_ID_SIZE];
    uint64_t certificate; /* a hash of the device's, when the ticket was got */
    uint8_t keys[2 * HG_KEY_SIZE];
    uint32_t renew, end; /* dates of the ticket */
    uint16_t ticket_size;
    uint8_t ticket[HG_MAX_TICKET];
    uint64_t replaced[HG_DISTRUSTED]; /* the clusters' ids begin with these; the newest is first */
    hg_revocation revoked[HG_DISTRUSTED];
    uint32_t rotate_at; /* the date by which a rotation wants this certificate renewed, or 0 */
    bool unconfirmed;   /* the signer has yet to record that this renewal is in use */
    uint64_t origin;    /* of the credential, or 0 if that is not known: see hg_origin */
} hg_pass;

/* A request that is repeated until its owner ends it. */
typedef struct {
    bool active;
    bool awaited;   /* a copy is on its way, so a timeout is a miss */
    bool on_stream; /* that copy went by TLS */
    bool needs_stream;
    bool put_off;   /* a read that the cluster has kept waiting, so the device need not stay awake for it */
    bool corrected; /* it has been sent again for its date or mark since the last timeout */
    uint8_t edge, tries;
    uint8_t serial; /* changes with the request's content */
    uint64_t began, sent_at, due;
} hg_errand;

enum {
    HG_ERRAND_WRITE,
    HG_ERRAND_FETCH,
    HG_ERRAND_POSITION,
    HG_ERRANDS
};

/* src/link.c */
typedef struct {
    hg_errand errands[HG_ERRANDS];
    uint64_t date_offset; /* the cluster's date in milliseconds, less the timer; 0 until it is known */
    uint16_t trip;        /* the mean round trip */
    uint8_t edge;         /* to which errands go */
    uint8_t misses;       /* timeouts of datagrams in a row */

    /* Not saved. */
    bool date_lags; /* by however long the timer has stood still, until an edge states it */
    uint8_t stride; /* from one edge to the next */
    uint8_t probes;
    uint64_t probe_at; /* when to try whether datagrams pass again */
} hg_link;

/* A datagram that may be answered. */
typedef struct {
    uint8_t echo[HG_ECHO_SIZE];
    uint32_t at; /* the timer's low bits, which are enough within a ticket's life */
    uint8_t edge, serial;
    uint8_t replies; /* a bit for each count that has come */
    unsigned errand : 2, live : 1, hinted : 1;
} hg_sent;

/* src/datagram.c */
typedef struct {
    hg_sent sent[HG_SENT];
    uint8_t next;
    uint16_t marks[HG_MAX_EDGES];
    bool doubted;      /* the ticket: an edge has sent the hint */
    uint64_t young_to; /* until then a hint casts no doubt on the ticket */
} hg_datagrams;

typedef enum {
    HG_TLS_CLOSED,
    HG_TLS_SHAKING,
    HG_TLS_VERIFIED,
    HG_TLS_GREETED
} hg_tls_state;

/* src/connection.c */
typedef struct {
    hg_tls_state state;
    bool for_renewal;
    uint8_t edge, failures;
    uint64_t dial_at, dialled_at, deadline, failing_since;
    const char *protocols[4];
    char label[36];
} hg_connection;

/* src/stream.c */
typedef struct {
    uint32_t got;     /* of the present frame */
    bool to_commands; /* its body goes into the command buffer */
    bool asked;       /* for a ticket */
    uint8_t timeouts;
    uint64_t keep_until, heard_at;

    /* These outlast a connection. */
    uint8_t asks;
    uint64_t ask_at;
    uint8_t header[6], body[HG_MAX_TICKET + 10];
} hg_stream;

typedef enum {
    HG_POST_IDLE,
    HG_POST_DIALLING,
    HG_POST_ASKING,
    HG_POST_REGISTERED,
    HG_POST_CHECKING
} hg_post_state;

/* src/posts.c: a registration to be woken. */
typedef struct {
    hg_post_state state;
    hg_sent sent;
    uint8_t number, edge, repeats;
    uint8_t haves; /* commands that others have brought since its edge last gave news */
    bool is_short; /* its edge knows the short exchange */
    bool line_open, line_begun;
    bool spread; /* its checks are out of step with the other posts' */
    uint64_t due, told_at, failing_since;
    /* src/line.c */
    uint16_t got;
    uint8_t inbox[2 + 60];
} hg_post;

/* src/renewal.c */
typedef struct {
    uint32_t due, life; /* of the device's certificate */
    bool confirming;    /* the present exchange only says that a renewal is in use */
    bool asked, unreported;
    bool doubts_date; /* only by the date has the last edge's certificate ended */
    bool yielded;     /* its connection to an errand, which it does once in each attempt */
    uint8_t failures;
    size_t got;
    uint64_t retry_at;
} hg_renewal;

/* The busiest parts come first, since a Cortex-M reaches those with shorter instructions. */
typedef struct {
    hg_status trouble;
    bool stopped; /* by HG_ERR_FLASH or hg_close */
    hg_connection connection;
    hg_config config;
    uint64_t now, wake_at;

    uint64_t owner; /* a hash of the credential's name */
    uint8_t cluster[HG_ID_SIZE];
    uint64_t seen; /* a recent commit number of that cluster */

    hg_bytes prefix, position_name; /* of the commands */
    hg_link link;
    hg_writer writer;
    hg_reader reader;
    hg_renewal renewal;
    hg_store store;
    struct {
        hg_post *post;  /* whose wake-up brings the command, or NULL */
        hg_place place; /* of its registration */
    } lead;
    struct {
        uint64_t since, read_at;
    } unwoken; /* while no post is registered */
    hg_stream stream;
    hg_pass pass;
    hg_datagrams datagrams;
    hg_post posts[HG_LINES];
    /* Whatever is being sent or received, after room for a line's prefix. */
    uint8_t packet[3 + HG_MAX_DATAGRAM];
} hg_client;

#endif
