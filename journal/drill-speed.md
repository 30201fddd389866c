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

The highest rate shown at p99 <= 50 ms, audited and with a consumer, is 698,000 writes/s at 31 ms (`peak --scale 0.7`, 15 s, logs in memory, one run, before the
last two rows above). The million is **not shown**. The machine's processors are the limit, and half of them go to the five replicas.
