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

## The rules as built

### The order of succession

The primary also announces an order of succession, which decides among equally new logs in an election. First come sound backups that have not lately been slow and do not
trail the others. Among those, the one that carried most when it last led goes first.

### Who leads

A handover costs some milliseconds, and a wrong primary costs as long as it stays. But a slow primary looks just like a busy one. So when writes have queued, the primary hands over
to the backup with the highest estimated capacity. Its successor follows the same rule, and so hands back if it does worse.

Every replica keeps two figures about each replica of its group. Both count bytes and commit numbers, so a change in the size of writes is not taken for a change of speed.

- A replica's **saturated rate** (`record` in the code) is the rate that it last carried as the primary while writes queued. A rate without a queue shows only how much was offered.
- Its **estimated capacity** (`promise` in the code) is its saturated rate, or its best rate as a backup since, whichever is higher. The estimate fades over about 10 s, whether or not the replica is tried.

A handover to see whether another replica carries more is a **trial**. A time in which writes queue is a **shortage**.

| the primary | gives way after |
|---|---|
| carries well under a backup's estimated capacity, while writes queue | 0.1 s, doubled by each trial in the same shortage |
| carries its usual rate, while writes queue | 0.8 s, and four times as long after each trial; much longer for a backup whose saturated rate is no better |
| has a trouble that the backups lack: no edges, a stalled or full disk, lag, or starvation | 0.25 s |
| is [hindered](../docs/internals/health.md#paths-between-replicas), and a backup is not | 0.25 s, and up to 0.9 s more in a shortage |
| has lagged or been starved, while the backups only lately were | 2 s |
| has a [full link](#a-full-link), and a backup does not | 0.5 s, or longer if they differ little |
| won an election, and was slow when it last led | no time, but only once in 10 s |
| stands in for a group's preferred replica, which is healthy and has no saturated rate below the present rate | 10 s |

Whatever the figures say, trials in one shortage come no faster than if each had waited twice as long as the last: the second after 0.2 s of shortage, the third after 0.6 s, the eighth after 25 s.
That also holds for a slow replica that hands over just after winning an election. The exception is a primary that has newly become slow: one that has led for 10 s, and whose rate over a second is under half of a backup's estimated capacity, gives way after 0.1 s.

No backup is tried while writes wait for the quorum's disks, or for a backup that is not in step, since another primary would wait too.
Where a quorum takes over 0.1 s for a round trip and a write, a change of primary costs seconds. A primary then stays for at least 30 times that long, unless its disk stalls or no edge reaches it.
Two seconds without a queue end a shortage, and every back-off with it.
A [`failure_timeout`](../docs/reference/settings.md#nodetoml) above 150 ms adds its excess to the times in the table's first six rows.

For example, a cluster carries 150,000 writes/s, and the primary's link is cut to what carries 100,000. Writes soon wait for 100 ms. All four backups have an estimated capacity of over 150,000, so a tenth of a second later
the first of them leads. It clears the queue, and stays.

### Backups that would do no better

Each replica's beats say for what share of the time it is applying entries, and how long the [queue at its link](#a-full-link) is. These figures put off a trial, or rule it out:

| what the primary sees | the backup is tried after writes have queued for |
|---|---|
| Writes wait to be applied, and the backup is at least three quarters as busy applying. | never |
| The primary is starved, and the backup is not. | 2 s |
| Writes wait to be applied, and the backup is at least 40% as busy, or the primary is writing a checkpoint. | 20 s |
| The backup's link has at least half the queue of the primary's. | 20 s |
| Neither the primary's pipeline nor its link has a queue, or most edges cannot get copies to the backups in time either. | 20 s |
| Two other replicas have led in this shortage, and carried about the same. | 20 s |

### A full link

A few gateways with full windows keep most of their backlog to themselves, so writes need not wait long at a primary that holds them back. But a full link always has a queue, and beats wait in it.

Each replica times its beats' round trips to every peer. A path's queue is the mean of those over 0.3 s, minus the shortest that was seen. The replica's own link is on all its paths, so it reports the shortest of those queues.
A backup has paths that avoid the primary, so a full link at the primary does not raise its figure. The primary gives way when its queue is over 5 ms, and several times that of a backup. An edge's slow link is on none of these paths, and a busy machine lengthens all of them.

A primary sends more than a backup, so on equal links each would seem the worst in turn. It therefore stays if another primary's link has been full at about its rate in the last five minutes.

### Naming a shortage

When writes have queued for a second, `status` says that the cluster is short of capacity. It names the stage at which most of the primary's pipeline stands: the primary's processor, the quorum's disks,
or the network to the backups. If that pipeline has no queue, it names the edges. If a replica has entered eight views in 15 s, it names elections instead, since no primary has lasted long enough to tell.
