/* What the parts of the client ask of each other. A part's tend function does what is due at client->now, and
 * calls hg_wake_at for what is due later. */
#ifndef HG_CLIENT_H
#define HG_CLIENT_H

#include "certificate.h"
#include "wire.h"

#define HG_SECOND UINT32_C(1000)
#define HG_MINUTE (60 * HG_SECOND)
#define HG_HOUR (60 * HG_MINUTE)
/* In link.date_offset: the timer has run steadily since an edge stated the date. */
#define HG_DATE_STEADY UINT64_C(1)

/* client.c */
void hg_wake_at(hg_client *c, uint64_t time);
/* Tells whether a time has come, and otherwise asks to be woken then. */
bool hg_is_due(hg_client *c, uint64_t time);
void hg_report(hg_client *c, hg_status trouble);
/* Reads the timer again, after something that may have taken a while. */
void hg_read_timer(hg_client *c);
/* The time so long from now, and how long ago a time was. Durations have 32 bits, and stop at 49 days. */
uint64_t hg_after(const hg_client *c, uint32_t ms);
uint32_t hg_since(const hg_client *c, uint64_t time);
void hg_random(const hg_client *c, uint8_t *out, size_t size);
uint32_t hg_random_below(const hg_client *c, uint32_t limit);
/* Returns from half of a duration to the whole. */
uint32_t hg_up_to(const hg_client *c, uint32_t ms);
/* Passes on an answer to an errand, which came by either way. Returns false if it is malformed. */
bool hg_dispatch(hg_client *c, uint8_t type, hg_bytes body);
void hg_greeted(hg_client *c, const hg_greeting *greeting);

/* saved.c. A save that fails stops the client, which then sends no errand and reports nothing. */
hg_status hg_load(hg_client *c);
void hg_save(hg_client *c);
void hg_save_pass(hg_client *c);

/* writer.c */
void hg_writer_resume(hg_client *c);
/* Makes the frame of which the link is about to send a copy. */
void hg_writer_frame(hg_client *c, hg_frame *frame);
void hg_writer_sent(hg_client *c, unsigned copies);
void hg_writer_turned_away(hg_client *c);
void hg_writer_take(hg_client *c, const hg_answer *answer);
void hg_writer_change_cluster(hg_client *c, uint64_t uptime_ms);

/* reader.c */
#define HG_NEWEST_UNKNOWN UINT64_MAX
bool hg_reader_is_on(const hg_client *c);
void hg_reader_resume(hg_client *c);
void hg_reader_tend(hg_client *c);
/* Gives a reason to read: there may be commands up to that commit number. */
void hg_reader_hear(hg_client *c, uint64_t newest);
/* The same, without a commit number. */
void hg_reader_look(hg_client *c);
bool hg_reader_is_caught_up(const hg_client *c);
/* Reports that, and leaves the commands alone for a while. */
void hg_reader_refused(hg_client *c, hg_status cause);
/* Takes the place of the named position, which has just been opened. */
void hg_reader_opened(hg_client *c, const hg_place *position);
uint64_t hg_reader_next_id(hg_client *c);
/* Takes a Delivery's body, which may be in the command buffer already. Returns false if it is malformed. */
bool hg_reader_take(hg_client *c, hg_bytes body, bool cut);
/* Takes a Delivery that answers an Await for the present place, which was sent at a time. */
void hg_reader_take_brought(hg_client *c, hg_bytes body, uint64_t asked_at);
bool hg_reader_event(hg_client *c, hg_event *event);

/* position.c */
void hg_position_tend(hg_client *c);
/* Has the position opened again, before anything more is read. */
void hg_position_forget(hg_client *c);
void hg_position_frame(const hg_client *c, hg_frame *frame);
void hg_position_take(hg_client *c, const hg_positioned *answer);

/* link.c */
void hg_link_resume(hg_client *c);
void hg_link_tend(hg_client *c);
void hg_errand_start(hg_client *c, unsigned errand, bool needs_stream);
void hg_errand_stop(hg_client *c, unsigned errand);
/* The cluster has answered "not now": repeat after a pause that grows, and lasts at least so long. */
void hg_errand_retry(hg_client *c, unsigned errand, uint32_t least_ms);
/* An edge has answered a fetch or a position with "not now": repeat it after a pause, and at another edge. */
void hg_errand_refused(hg_client *c, unsigned errand);
/* Gives the reads that are put off one more try, while the device is awake. */
void hg_link_retry_reads(hg_client *c);
/* Sends a ping with the ticket, even if that seems to have ended. Its reply has the date. */
void hg_link_ping(hg_client *c);

typedef enum {
    HG_KEEPS_AWAKE = 1,
    HG_WANTS_STREAM = 2,
    HG_WANTS_FIRST_TRY = 4, /* and has yet to be sent */
    HG_LACKS_DATAGRAMS = 8,
    HG_AWAITS_STREAM = 16 /* for its answer */
} hg_errand_sign;

/* Tells whether any errand shows a sign. */
bool hg_link_any(const hg_client *c, hg_errand_sign sign);
bool hg_link_can_send(const hg_client *c, unsigned errand);
/* Tells whether unanswered datagrams are the only reason to want a stream. */
bool hg_link_only_misses(const hg_client *c);
uint32_t hg_link_timeout(const hg_client *c);
uint8_t hg_edge_after(const hg_client *c, uint8_t edge);
void hg_link_stream_opened(hg_client *c);
void hg_link_stream_closed(hg_client *c);
uint32_t hg_date(const hg_client *c);
void hg_set_date(hg_client *c, uint32_t date);
/* Follows a reading of the timer, and casts doubt on the date if that is far beyond the reading before. */
void hg_note_step(hg_client *c, uint64_t before);
/* Tells whether a date has come, and otherwise asks to be woken then. */
bool hg_is_date_due(hg_client *c, uint32_t date);

/* datagram.c */
typedef enum {
    HG_REPLY_HINT,  /* the edge cannot read the ticket */
    HG_REPLY_AGAIN, /* it has turned the request away for its date or mark */
    HG_REPLY_FRAME
} hg_reply_kind;

typedef struct {
    hg_reply_kind kind;
    const hg_sent *to;
    bool first; /* of the replies to that datagram */
    uint8_t type;
    hg_bytes body;
} hg_reply;

#define HG_MAX_IN_PIECES 8704 /* the largest frame that datagrams carry */
#define HG_PROBE HG_ERRANDS   /* in hg_sent.errand */
#define HG_LINE_PREFIX 3      /* bytes of client->packet before a datagram */

bool hg_has_ticket(const hg_client *c);
void hg_drop_ticket(hg_client *c);
/* Pads a frame so that its request by UDP pays for the largest reply. */
void hg_datagram_pad(const hg_client *c, hg_frame *frame);
/* Seals a frame for an edge in client->packet, and notes the request in sent. */
hg_bytes hg_datagram_seal(hg_client *c, const hg_frame *frame, uint8_t edge, hg_sent *sent);
/* Sends a frame by UDP, in pieces if need be, and returns their number. */
unsigned hg_datagram_send(hg_client *c, const hg_frame *frame, uint8_t edge, unsigned errand);
/* Opens a datagram in place, and passes it on. */
void hg_datagram_take(hg_client *c, uint8_t *datagram, size_t size);
void hg_datagram_receive(hg_client *c);
void hg_link_take_reply(hg_client *c, const hg_reply *reply);

/* connection.c */
void hg_dial(hg_client *c, bool for_renewal);
/* Reads from the connection. Returns 0 if nothing has come, and also if it has failed and so been closed. */
size_t hg_connection_read(hg_client *c, uint8_t *out, size_t size);
bool hg_connection_write(hg_client *c, hg_bytes data);
void hg_hang_up(hg_client *c);
/* Hangs up, and has the next dial wait, and go to another edge. */
void hg_connection_fail(hg_client *c, hg_status cause);

/* stream.c */
bool hg_stream_is_open(const hg_client *c);
/* Tells whether it is open, and awaits nothing. */
bool hg_stream_is_idle(const hg_client *c);
void hg_stream_receive(hg_client *c);
void hg_stream_tend(hg_client *c);
void hg_stream_send(hg_client *c, const hg_frame *frame);

/* posts.c */
unsigned hg_posts_count(const hg_client *c);
void hg_posts_resume(hg_client *c);
void hg_posts_tend(hg_client *c);
bool hg_posts_are_busy(const hg_client *c);
/* Has every post register again, since its ticket is gone. */
void hg_posts_restart(hg_client *c);
/* Withdraws the lead, for which the cluster would go on counting the device as online. */
void hg_posts_close(hg_client *c);
void hg_post_take_reply(hg_client *c, hg_post *post, const hg_reply *reply);
void hg_post_echoed(hg_client *c, hg_post *post);
void hg_post_fail(hg_client *c, hg_post *post);

/* line.c */
/* Sends a frame on a post's TCP connection, or a check if it is NULL. Returns what tcp_write does. */
int hg_line_send(hg_client *c, hg_post *post, const hg_frame *frame);
void hg_line_receive(hg_client *c, hg_post *post);
void hg_line_close(hg_client *c, hg_post *post);

/* trust.c */
bool hg_own_certificate(const hg_client *c, hg_certificate *own);
/* Returns the start of the id of the cluster that the device's first authority was made for, or 0. Neither a
 * salvage nor a rotation changes it. */
uint64_t hg_origin(const hg_client *c, const hg_certificate *own);
/* Takes what a verified edge's certificate states, and tells whether that edge may be used. */
bool hg_trust_edge(hg_client *c, hg_bytes der);
/* Tells whether a chain that an edge has brought is a renewal of the device's credential. */
bool hg_trust_renewal(const hg_client *c, const hg_chain *chain, hg_bytes edge_der);

/* renewal.c */
/* Reads the device's certificate, and drops a ticket that was got with another. */
hg_status hg_renewal_note_certificate(hg_client *c);
uint32_t hg_renewal_date_between(const hg_client *c, uint32_t from, uint32_t to);
void hg_renewal_tend(hg_client *c);
void hg_renewal_failed(hg_client *c);

#endif
