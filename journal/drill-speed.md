# A million writes a second through the drill

## The problem

The cluster had carried over a million writes/s for a bare load generator, and `harrowgate drill` reached 390,000, falling behind its own schedule.
The drill also decides how many machines a run with a million gateways needs.

Figures are from `peak` (3,000 gateways, bursts of 16, a consumer of everything), cut to 15-22 s, on a 32-core virtual machine that ran nothing else,
unless they say otherwise.

## What was in the way

| cause | change | writes/s |
|---|---|---|
| Shards were counted by gateways, so 3,000 busy ones got one process, on one core | | 134,000, 137,000 |
| A timer and a goroutine for each millisecond, two closures and a copy for each message, a goroutine for each UDP socket, 1 KiB for each decoded frame | A wheel on one goroutine, and reused messages (`8d56605`, `0585f0c`) | 280,000, 282,000 on that one core |
| The same count | Shards and edges follow the rate too (`ac54f19`) | 535,000, 697,000 |
| Four edges and twelve shards make small batches | Two and eight | 782,000 |
| The audit read every record from five replicas, through an edge, during the run | One during the run, and the others after it (`8c9a2e4`) | 913,000 in a trial with four edges |

At 700,000 a second a write cost 36 µs of processor: 6.7 in the shards, 4 in the observer, 10 in the edges and 16 in the replicas. The four extra readers
were a quarter of that. Reading them later checks as much, since no replica is lost in such a run, but it needs the whole log on disk. When that
does not fit, or a replica has a fault, the drill reads them as before.

| other option for the audit | why not |
|---|---|
| Replicas give digests of their records | The audit would rest on the code that it checks. |
| Read a sample | "Every write is checked" would not be true. |

For a fleet that writes seldom, a shard's cost is cold memory and the kernel, and its profile is flat: a write of `steady` took 64 µs before and 58 after (shared machine, one run each).

## What failed

- **A clock that yields after each millisecond.** With 64 handshakes ready to run, it got one turn in 30 ms, and fell 15 s behind. It now makes up all lost time in one turn.
- **Dials in order.** Once the queue for handshakes was 10 s long, each dial timed out just after it began. The newest now go first.
- **Gateways that slow down leave their stream.** In an overload they fell below the rate for TLS, and sent 1.1 messages a write in place of 0.15.
  They now keep a stream that they have (`e2f36a9`).
- **We blamed the disk.** Memory in its place gave the same rate.

## Where it stands

`harrowgate drill peak` at `e9ded69`, one run each. Every audit passed.

| | writes/s | p50, ms | p99, ms | the drill's own lateness, p99 ms |
|---|---|---|---|---|
| scale 1, logs on disk | 1,015,490 | 74 | 967 | 10 |
| scale 1, logs in memory | 759,572 | 3,080 | 7,540 | 6 |
| `--scale 0.8`, logs in memory | 800,882 | 7.6 | 24 | 3 |

So the drill carries the million, but **not at 50 ms**: the machine has no processor time to spare, so each stall takes seconds to make up. Of 38 µs a write,
the replicas took 20, the edges 9, the shards 6 and the observer under 4, the later reading included. The second run held 990,000 for a few seconds and then fell
to 710,000 for good. That was not traced; its logs took 40 GB of memory that had never been touched.
