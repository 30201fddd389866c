# The client's timers and turns

## The problem

With 4.6 gateways to a slot, nearly every write is a visit: register, write, close. The client's timers
decide both the tail of the wait and how long a slot is held, on links from 1 ms to 10 s. The targets were
p99 <= 200 ms and four messages a write on 40-120 ms links, and p99 <= 2 s on 200-600 ms links that lose 1%.

All figures here come from `go test ./internal/gateway -run xx -bench . -benchtime 1x`: the real client core
and broker on a fake clock, with no edge and a cluster that takes no time. A seed gives the same figures on
any machine. Variants were made by changing one constant.

## When to repeat

3,000 gateways on 655 slots, one seed, turns of 1 s. Waits in ms, as p99 / p99.9 / maximum:

| least slack, back-off | 40-120 ms, 0.1% loss | 200-600 ms, 1% | 40-300 ms, 5% |
|---|---|---|---|
| **150 ms, x1.5** | 115 / 307 / 412 | 1,078 / 1,355 / 3,294 | 900 / 1,655 / 4,500 |
| 150 ms, x2 | 116 / 309 / 562 | 1,082 / 1,388 / 3,142 | 1,033 / 2,003 / 6,887 |
| 10 ms, x1.5 | 116 / 218 / 384 | 1,078 / 1,355 / 3,294 | 852 / 1,525 / 5,861 |
| 1 s, x1.5 | 116 / 1,156 / 2,305 | 1,783 / 2,000 / 7,144 | 2,241 / 4,321 / 10,604 |

Every variant used 2.85 to 3.03 messages a write. At 0.1% loss p99 is the link's own and no timer touches
it. A floor of 1 s, as RFC 6298 has, nearly misses the lossy target. A floor of 10 ms is best on paper, and
was not taken: in this model the cluster never stalls, while a real one does for a sync or a view change,
and then every gateway on a fast link would repeat at once. That is a judgement, not a measurement.
Growing by half helps only when losses come in runs, and costs nothing elsewhere.

## How long a turn is

A gateway with a backlog can close after every window, or keep its slot for a while. Closing costs no round
trip, because the next registration carries the next window. It costs two log operations.

2,000 gateways return over 10 s with 40 writes each, 8 in flight, on 200-600 ms links with 1% loss. Worst
of three seeds, as p99 of the first acknowledgement / p99 of the last, in seconds. Connecting is included.

| turn | 600 slots | 400 slots | 200 slots | sessions a gateway, at 400 |
|---|---|---|---|---|
| one window | 3.6 / 5.7 | 3.6 / 6.0 | 15.9 / 19.4 | 4.8 |
| **250 ms or 64 writes** | 3.7 / 5.5 | 4.0 / 6.3 | 18.2 / 21.1 | 2.8 |
| 1 s or 64 writes | 3.6 / 5.5 | 4.5 / 6.9 | 19.7 / 21.6 | 1.8 |

The guess was that longer turns would finish backlogs sooner. They do not: the slot-time needed is the same,
and short turns share it more evenly. One window is fairest, but makes a fast pipelined client register for
every 16 writes whenever the table is half full. 250 ms keeps most of the gain, and 64 writes a session on fast links.

## No keep-alives

An idle session is closed after a third of its lease. A keep-alive costs two messages and a log operation
every ten seconds for ever, to save nothing: the next write rides on its registration and takes one round
trip either way. Only `Register` holds a session with keep-alives.

## What went wrong

- **A lost greeting waited out the whole 10 s dial timeout.** Over TCP a greeting cannot be lost alone, but
  the drill drops any frame, and 1% of a storm is its p99. The wait is now as long as the dial took.
- **One counter doubled three waits.** Lost greetings doubled a wait that was already as long as the dial, and the next
  dial's timeout and the patience with it; a gateway on a link with 10% loss waited 57 s. Each timeout now lengthens only its own
  wait, and only the 600 ms floor of the greeting's doubles.
- **A handshake that queued at a busy edge was taken for a slow link.** After one of 15 s, a lost write waited 15 s for its
  repeat. The first guess is now bounded by the wait for the greeting alone.
- **A suspended device poisoned its own estimate.** The simulator put a gateway to sleep for an hour with
  a request out; it took that for a round trip and waited hours to retry. Samples over 15 s are ignored.
- **A shorter freeze did the same.** One late answer could raise the estimate tenfold. A sample now counts for at most twice the timeout, so a link that has really slowed takes a few samples to learn
  (`160ceee`; Python in `710f34b`).
- **A hint was spread twice.** The edge spreads the hints of gateways that wait for a slot, and the Go client added up to half again. It now adds at most 0.5 s (`160ceee`).
  The six seeds at `3cbdfa0` in which a gateway waited over 10 s all fail before that commit and pass with it. That is weak evidence, since any change to a timer changes the rest of a run.
- **Silence is not death.** A failover must not make 300,000 gateways shake hands again, so a connection is
  given up only when the edge also ignores pings.
