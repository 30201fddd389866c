# One controller, at the primary

## The problem

Three windows followed the delay of one pipeline: two at the primary, and one at each edge. Each took the others' queue for the pipeline's own length, and edges' windows were found at their floors while nothing was full.
A fourth rule halved their slack after a priority write, a fifth shared the primary's intake among edges, and a sixth rested each link by a formula of its own.

## Options

| option | why or why not |
|---|---|
| One window at the primary, with a queue in front of it | That queue needs classes again, or it is in front of every priority write. Not built. |
| One limit that is the same for all edges | An edge with a slow link drives it to its ceiling, and a burst at the others then floods the primary. Not built. |
| **A grant for each edge, all moved by the one delay** | The primary has no queue of its own, and an edge's batches need no classes. |

The controller judges a round by its quickest trip. The mean would keep the pipeline shorter, but a disk whose syncs vary by more than the slack would then shrink every grant to its floor.

`go test ./internal/replica/grant` runs it against a model: 5 to 400 MB/s, empty trips of 1 to 50 ms, and 2 or 25 edges. It carries at least 95% in each. A lone edge that is 80 ms away gets about 80% or more.

## Slack against rate

A priority write waits for whatever is in the pipeline. But a real pipeline has no sharp knee: each stage works in larger pieces as the load rises, so its last fifth of rate costs as much delay again.

Separate virtual machines: five replicas, twelve edges and twelve machines of gateways. 294,000 meters offer 1,200,000 writes/s for 12 s, beside 15,000 writes/s of telemetry and 25,000 priority commands a second.
One run each. Waits are the p99 in ms before the surge, and in its 10 s windows. Every run also had five or more trials of another primary.

| slack | thousand writes/s, best 5 s | trips: median, p99 | commands | telemetry |
|---|---|---|---|---|
| 12 ms | 783 | 24-37, 39-109 | 139; 252, 256 | 98; 299, 274 |
| 6 ms | 655 | 14-18, 28-43 | 137; 244, 178, 182 | 97; 205, 172, 172 |
| **10 ms**, with a surge of 20 s (`ed822fd`) | 669 | not taken | 143; 227, 221, 205, 211 | 114; 231, 223, 207, 225 |

No setting meets both aims: commands within 25% of their usual p99, and 95% of the peak rate. We chose 10 ms, between the two, because a lower rate lengthens every other gateway's wait.
Commands were then up to 59% slower, and telemetry 117 ms, against an aim of 100. The runs differ in more than the slack: in each, one or two backups fell 15 to 43 s behind, and the rate depends on which three machines remain.
The audit passed at 6 ms. In the other two the observer did not reach the end of the log, so their audits are incomplete.

On one quiet 32-core machine, `W2` for 5 s at `10bf493`, in turn: 917,000, 963,000 and 902,000 writes/s at 10 ms, and 799,000, 971,000 and 1,018,000 at 60 ms.
Eight publishers of 200 kB writes made 1,966, 2,215 and 2,146 a second, against 2,142, 2,294 and 2,089. The medians differ by 6% and 0%, which is within the runs' spread.

In the simulator of speed the same choice costs little rate: `priority` carried 509,000, 515,000 and 499,000 writes/s at 12, 9 and 6 ms, and its commands had a p99 of 158, 145 and 136 ms, from 119.

## Wrong guesses

- **That a grant should double while nothing queues.** With an empty trip of 8 ms that overshot to 35 ms where 22 were wanted. It now grows by the ratio of the wanted trip to the present one.
- **That a new primary's first trip shows its empty pipeline.** It begins with all that has waited for it, took 14 ms for empty where 5 was right, and kept a queue half as long again until it next measured.
- **That one measurement is enough.** When capacity falls tenfold, a quarter of the grants still fills the pipeline. A result that differs much from the last is now checked four rounds later.

## What it does not see

A queue in an edge's own link is not in the pipeline. An edge's grant stops growing at what it delivers in 250 ms, and that is all that bounds such a queue.

Convoys of readers were counted among the rules of flow, and stay. They decide which reads share a pass over the log, which no controller of writes replaces, and [catching up took three times as long without them](read-side.md).
