# What an edge keeps back: early arrivals, registrations and waste

An edge decides nothing that a promise depends on, so each rule here was judged only by what it costs.

## How long to hold an early arrival

Requests apply in order, and links reorder them. An edge can hold a write until its predecessor comes, or pass it
on and let the `gap` answer make the client send both again. The first guess was that a longer hold is simply
better, and it was set to 200 ms, to cover the spread of the worst scenario's links.

`pipeline.toml` could not tell holds from 0 to 2 s apart, because a burst travels in one frame. This can:

```toml
duration = 20
warmup = 4
[[group]]
name = "deep16"
count = 100
interval = 0.1
skew = 10
depth = 16
rtt = [0.04, 0.3]
loss = [0.01, 0.05]
duplicate = 0.02
late = [0.02, 2]
```

`harrowgate drill FILE --seed N` for seeds 1 to 3, with `streamHold` changed, on a shared machine:

| hold | p50, ms | p99, ms | messages a write | bytes a write |
|---|---|---|---|---|
| none | 227-229 | 705-745 | 1.69-1.70 | 562-568 |
| **50 ms** | 221-223 | 770-803 | 1.57-1.58 | 476-485 |
| 200 ms | 221-225 | 868-901 | 1.52-1.53 | 445-451 |
| 500 ms | 223-225 | 934-1,040 | 1.50-1.51 | 434-437 |
| 2 s | 221-225 | 975-1,024 | 1.49-1.51 | 435-436 |

The guess was wrong for the tail. When the predecessor is lost and not merely late, `gap` is the client's
quickest news of it, and the hold delays that. 50 ms gets two thirds of the saving in bytes for a quarter of the
cost in p99, and covers all the reordering of 40-120 ms links. Not tried: sending `gap` at once and holding too.

## Credits must be spent, not only lent

The primary tells an edge how many registrations it may have in flight. Taken literally, a credit comes back
with its answer. But that answer means that the slot is gone, and the primary's next word arrives after it, so
the edge granted the same slot again. The second registration was refused in the log, which refusals must not
use, and lost its turn.

A test in which 50 gateways share 5 slots showed it: the first gateway's third registration was turned away
while the table was turning over freely. Now a credit that became a session is deducted until the primary speaks
again, and every gateway's count of turns is within 2 of the first one's. Other edges can still win a slot first;
then the registration goes back to its place, up to 8 times, and the edge waits for new credits.

A second leak showed only on real processes. A gateway with a backlog sends its next registration right behind its
close. The edge's question, "does this need a slot?", is answered outside the log, so it overtook the close, found
the old session and said "no, it is a takeover". That gateway never yielded. The question now waits for the
credential's closes to be applied.

## Which edge gets the last slot

On two busy cores, about one promise check in ten had a gateway wait a minute for a lease while others got one every few seconds.
Each edge served its own queue in order, but when free slots were fewer than edges, the primary passed their credits round, one tick for each edge.

`TestTheGatewaysOfAFarEdgeGetTheirTurns` shows it without a busy machine. Four gateways share one slot for 10 s, through two edges, of which one is 30 ms further from the replicas.

| option | turns of the near gateways; of the far ones |
|---|---|
| The turn moves on at every tick, as in version 0.2.0. | Not run here. The edge whose gateway had freed the slot could be offered it first every time. |
| It moves on only after a tick in which a slot was free. We took that for the whole cause, and 2 of 18 promise checks still failed. | 63, 62; 0, 0 |
| **Each edge says how long its first applicant has waited, and scarce credits go to the longest waits.** | 28, 28; 28, 27 |
| A turn lasts until its edge has had time to answer. | Not built. Every idle edge would cost a round trip, which the primary does not know. |

The far edge was offered the slot as often as the near one. But the next tick offered the same slot to the near edge, whose registration arrived first.
The price of order is that a slot stands idle while the far edge answers: 111 turns against 125. A demand lapses after a second unless it is repeated, so a frozen edge wastes no more than that.
Credits that nobody has asked for still go round, as do all of them in format 2.

With two promise checks on two cores of a machine that was itself overloaded, 2 of 10 runs failed both before and after. After, those failures were of another kind: commits took seconds, so the check's leases of 1 s lapsed.

## Who stays in the queue

| option | why not, or why |
|---|---|
| Answer `retry_later` at once and forget | Order is lost: the slot goes to whoever asks next. |
| Remember only the waiting time | An old applicant is away for most of its wait, and newcomers take the slots meanwhile. |
| Keep the request, and submit it when its turn comes | Strictly oldest first, and no round trip is lost. But an HTTPS caller who was told `retry_later` would get a session that it never hears of, and block a slot for a lease. |

Binary clients, which accept an answer at any time, get the third; HTTPS callers get the second. These were
reasoned, not measured against each other.

A refusal for the credential's own live session looks like a refusal for a full table, and at first the edge
could not tell them apart. A clone then queued, got a credit, was refused in the log, and paused the edge's
credits for everyone: 299 attempts put 400 commands in the log. With one flag in the answer, it is at most 1.

## Throttling waste, not speed

A rate limit cannot work: one honest publisher does more in a second than a babbler should in an hour, and an
honest gateway that takes turns registers as often as a crash loop. What sets them apart is that their writes
apply. So each request is charged on arrival and refunded, with interest, when it turns out useful. The test for
the honest case stops the clock, so that any rate limit at all would fail it.

There are two debts because with one, a clone's futile registrations would throttle the original's writes.

## The rules as built

### Admission

A registration that [may yield](../docs/internals/sessions.md#yielding) goes straight to the log, unless another such is first in the queue. For those that want a lease,
the primary tells each edge how many it may have in flight: its share of the free and
lapsed slots, and a few more for priority credentials, who alone get any while the disk is full. Each edge tells the primary how long the first in its queue has waited.
When there are fewer slots than edges, they go to the longest waits, so an edge that is far away or slow loses no turn. With no credit left, the edge
asks the primary, outside the log, whether a registration needs a slot at all.

| the primary says | the edge |
|---|---|
| No: it is a retry, a takeover or outdated. | passes it on at once. |
| The credential's own session is in use. | answers `retry_later`. |
| Yes. | queues it with its writes: one for each credential, priority credentials first, then oldest first. |

| client | told `retry_later` after | then |
|---|---|---|
| binary | 500 ms | It stays in the queue, and is answered when its turn comes. At each repeat the edge asks the primary again, since another edge may have got it a session. |
| HTTPS | 100 ms | It leaves the queue, and gets its place back when it calls the same edge again. |

The retry time is a quarter of the wait so far, from 0.1 s to 4 s, times a random 0.5 to 1.5. That wait starts anew whenever the client is given a credit. A client that is
more than 15 s late may lose its place. One that changes edges keeps it, since the primary tells each edge when it was first asked about that registration. If a registration is `stale` when its turn comes, the credit is kept for that client's next, for as long as the table above gives.
