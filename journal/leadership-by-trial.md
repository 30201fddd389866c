# Leadership by trial

Trials have since been [limited by what the replicas measure](measured-limits.md).

## The problem

Eight rules could depose a primary, each with a yardstick of its own, and "behind" had a different meaning for elections, relays, readers and `status`.
They were [tuned on a few busy gateways](slow-primary.md). With 300,000 gateways on separate virtual machines, a primary whose link was capped at 400 Mbit/s stayed,
and the p99 of three 10 s windows was 6.0, 11.7 and 9.0 s. The rules took a handover for dear and a wrong primary for cheap, and it is the other way round.

## Options

| option | why or why not |
|---|---|
| Mend each yardstick | No figure that a primary can see tells a slow one from a busy one. Not built. |
| Benchmark each machine in the background | It takes capacity just when that is short, and misses what only a primary does. Not built. |
| Hand over at intervals, always | Every healthy cluster would pay. Not built. |
| **Hand over when writes queue, and remember what each replica carried** | It measures the very thing that matters, and only when it does. |

The rules are in [the design](../docs/internals/health.md). They live outside replication, which sees only `vsr.Health` and is safe whatever that answers.

## What it gains

The [simulator of speed](speed-simulator.md) at scale 0.05, one run each. Times are the p99 of the worst 10 s, in ms, where about 120 is usual.
The middle column has the old flow control, so it is what this change gains by itself.

| case | the old rules | trials | with [one controller](one-controller.md) and [copies from the edges](spreading-entries.md) |
|---|---|---|---|
| primary's link at 400 Mbit/s | 732 | 530 | 215-246 |
| at 800 Mbit/s | 532 | 297 | 169 |
| its processor under a quota | 348 | 269 | 207 |
| its processor slower | 4,102, and it never gave way | 249 | 147-168 |
| its disk slower | 124 | 126 | 121 |
| it dies, and two survivors are slow | 3,261 | 458 | 122 |

A slow disk at the primary costs nothing, since three backups make a quorum without it.

On separate virtual machines, with 300,000 gateways at 150,000 writes/s and default settings, one run each. The usual p99 there is 133 ms, and the audits passed.

| the primary | what happened | p99 of the worst 10 s, ms |
|---|---|---|
| link capped at 400 Mbit/s | it just kept up, and stayed | 137 |
| link capped at 300 Mbit/s | it gave way after about a second | 201 |
| disk capped at 12 MiB/s | it gave way within 2 s | 137 |
| processor cut to a quarter | it gave way after 0.4 s | 174 |

## What it costs

An overload on equal machines now brings a few handovers that gain nothing. On separate machines each took 20 to 140 ms, during which priority writes wait too.
That is why the wait before a trial grows fourfold with each. One overload still brought eight in 37 s, six of them between the same two replicas. We infer that each gave way at a dip of its rate.
A backup now counts as better only against the primary's rate over a second. That was not run again on separate machines.

## Handing over through a slow link

The primary that should go is the one that is slowest to empty its pipeline.

| handover | 400 Mbit/s | 800 Mbit/s |
|---|---|---|
| Stop after 150 ms | among slow survivors it never completed | |
| Always wait until the heir holds the whole log | 830 | 448 |
| Resign at once if entries already take longer than an election | 530 | 297 |

Resigning lets the newest log win, which may not be the heir. So only the first trial of a shortage does it. Later ones wait while the heir gets nearer, for four timeouts at most.

## Wrong guesses

- **That a back-off can end with its term.** A new primary starts with an empty pipeline, so each saw a lull and started afresh: 52 handovers in 10 s. A shortage now ends only after 2 s without a queue.
- **That bytes measure a primary.** A change from large writes to small ones then looks like a loss of speed. Work counts commit numbers too.
- **That a backup which seems to lag is no candidate.** News of commits crosses the primary's slow link, so all of them seem to. Each now says for itself whether it keeps up.
- **That what is carried with ease shows a quarter more.** On separate machines the first queue of a surge then counted as the primary's fall. It now shows a tenth more.
- **That passing on a won election needs no back-off.** With every link slow the handover ended in another election, which the same two won in turn, 19 times without a commit. Each now does it once in 10 s.
- **That an untried backup's promise should stand until it is tried.** A handover may end in an election that the heir loses, so [the trials never stopped](bugs/fruitless-trials-did-not-stop.md).
