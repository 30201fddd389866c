# A quorum on a busy host

## The problem

With two of five replicas away, every commit needs the other three. When a host withheld the cores of one, [`bad-day`](thirty-machines-again.md#the-misses) had a p99 of 12.2 s, and its primary stayed for 15 s.
A run of `ten-million` on thirty machines, at `4cb9b6e4`, has the same fall in one group. A site was lost at 50 s, and 250,000 writes/s were offered until 60 s, after which a backlog waited.

| from, s | 52 | 56 | 60 | 64 | 66 |
|---|---|---|---|---|---|
| cores withheld from one backup, of 8 | 0.2 | 2.4 | 3.6 | 4.8 | 5.2 |
| its mean write to the log, ms | 4 | 18 | 18 | 36 | 41 |
| thousand writes/s | 245 | 218 | 112 | 71 | 31 |
| the primary's applying, % of its lane | 22 | 21 | 14 | 17 | 9 |

**The limit.** No commit waits for a backup's applying, [though we had written so](postponing-checkpoints.md#turns). A backup need only receive and sync, and a sync takes all that has arrived.
So a pause should cost writes its own length and no rate, until the machine cannot even receive. With 8 MiB uncommitted at most, trips of 100 ms allow 80 MB/s, or about 250,000 writes/s.

The simulator of speed got a second way to slow a machine: each core runs in a period with some probability, and a sync passes four more cores. With it or with a plain quota, a needed backup gave the same 12 s.

## The causes

| cause | cure |
|---|---|
| **The grants took pauses for a queue.** They compare a round's quickest trip with the luckiest one, and shrink while it is slower. That shortens no pause, so they shrank without end. | Replicas report their pauses, and the wanted trip grows by three times those of the quorum, up to 150 ms. |
| A starved primary waited for three sound backups whenever four were alive, though two of those lagged. | It counts those in step. |
| No trial began while a backup lagged in applying, or while the primary's own late syncs read as a shortage of disk. | Neither counts while writes wait for the primary's processor, or a backup has a third of its pauses. |
| Trials began where one member was the limit, and handed the part back to it. | The primary names that *straggler*, and tries nobody for it. |
| The replica that could have replaced the straggler fetched only a quarter faster than the slowed log. | It fetches from the other backups without a limit. |
| Replicas that returned fetched from the straggler too. On thirty machines that kept its read lane up to 40% busy. | They ask it last. |
| A backup that lagged in applying counted as not needed, so its checkpoint did not yield. | A straggler's does, and so do its readers and its check of the log. |
| Late beats look like a full link. So a preferred replica gave way, and got its place back every 11 s. | A full link is remembered for 30 s, and the 10 s begin anew whenever its beats are late. |

The traces cannot say which of the second and third kept that primary of `bad-day`. Both did so in the simulator.

## Measuring a pause

| option | outcome |
|---|---|
| The gaps between commits | A full disk's gaps grow with the queue that they would allow. Not built. |
| The variation between rounds' quickest trips | It needs no message, and sees every cause. But it feeds on itself too. Built, and removed by the next commit. |
| Late ticks | They do not grow with the queue, but miss pauses in the kernel's threads. |
| **Late ticks, or the time of a sync that neither its size nor the disk's quickest sync explains** | Chosen. Each is averaged over time, so that long pauses count for more. |

| simulated p99 in ms, each option by itself | none | twice the variation | ticks | ticks and half the syncs | as built |
|---|---|---|---|---|---|
| a needed backup runs for 20 ms of 100 | 12,202 | 7,133 | 214 | 214 | 296 |
| it loses each core half of the time, 6 ms at once | 10,097 | 1,165 | 1,563 | 1,304 | 875 |
| only its kernel does, 8 ms at once | 3,492 | 299 | 3,492 | 567 | 380 |
| cost: priority commands, while a needed disk is full | 411 | **810** | 411 | 549 | 476 |
| the same, while every link is | 799 | **2,113** | 799 | 799 | 313 |
| the same in the case `overload` | 194 | 213 | 194 | 194 | 194 |

These are single runs at scale 0.02, and the last column has all the cures. Rows with few commands in them move by a third with any change.

| simulated, with all cures | before: p99, ms; primaries that gave way | after |
|---|---|---|
| one backup is capped and one restarts; the primary runs for 20 ms of 100 | 3,092; after 2.4 s | 626; after 0.3 s |
| the same, but it loses each core half of the time, 16 ms at once | 8,892; three | **3,894**; one |
| the same, but its disk is capped | 12,993; five | **4,122**; one |
| two are dead, and a backup and then the primary run for 4 ms of 20 | 10,385; none | 551; after 0.9 s |
| a preferred replica's link suffices only for a backup, for 38 s | seven | one |

## On real processes

`4cb9b6e4` and `69912cc5`, which is this work before it was rebased, took turns on an idle machine of 32 cores, with logs in memory. The second has other changes too. Every audit passed.
In `drill bench/scenarios/withheld.toml`, 100,000 writes/s go to three replicas of five. From 12 s a backup runs for 20 ms of 100, and from 22 s the primary for 4 ms of 20.

| ms | before | after |
|---|---|---|
| p99 until 22 s | 283, 754, 778 | 360, 240, 240 |
| p99 of the next 10 s | 7,274, 7,537, 7,799 | 256, 307, 254 |
| the slowest write | 15,086, 14,933, 15,571 | 455, 497, 435 |
| priority commands' p99 | 332, 348, 410 | 401, 377, 356 |
| the primary gave way after, s | never | **5.8, 3.7, 4.2** |

That handover misses the aim of 2 s. Pauses of 16 ms are at the edge of what counts, and the writes no longer queued.

## Have the tails grown since 0.6.0?

`9cc0fc74` and `4cb9b6e4` took turns on such a machine. `ten-million` ran at a tenth for 55 s, with its peak at 25 s and the site lost at 35. `everyday` ran for 29 s, with a start of 10 s and the kill at 21.
The shorter start overloaded both versions, and the p99.9 still has some of it. The first run of 0.6.0 was starved, and its `everyday` is in brackets.

| | 0.6.0 | `4cb9b6e4` |
|---|---|---|
| `ten-million`: worst p99, ms | 385, 385, 385 | 385, 385, 385 |
| its longest gap; commands' worst p99 | 154, 158, 148; 124, 115, 114 | 152, 158, 160; 117, 129, 113 |
| its edges'; replicas' µs a write | 71, 70, 68; 95, 90, 88 | 62, 57, 60; 72, 66, 68 |
| `everyday`: p99.9; the slowest, ms | (2,982), 213, 213; (3,812), 256, 255 | 217, 217, 219; **335, 343, 335** |
| its edges'; replicas' µs | (157), 140, 138; (67), 54, 55 | 124, 122, 123; 47, 44, 46 |
| an idle primary; backup; edge, % of a core | 7.5, 5.8, 6.5; 5.9, 4.8, 5.3; 4.3, 3.1, 3.5 | 2.8, 3.3, 2.3; 2.9, 1.9, 1.9; 1.3, 1.1, 1.1 |

So the one run with 737 ms was chance. The slowest write had [a cause](one-off-writes.md#what-wrong-guesses-cost), and is mended: at scale 0.6 it took 302, 303 and 313 ms at `4cb9b6e4`, and 245, 249 and 249 at `69912cc5`.
Beside 0.7.0 on a busy machine, idle replicas took the same time. An idle edge woke 195 times a second in place of 168, which was not traced.

## What it costs

While a member of the quorum pauses, an overload's queue at the primary is up to 150 ms longer, and priority writes wait in it, [unless a disk is the limit](bugs/pauses-lengthened-the-queue-at-full-disks.md). Pauses under 10 ms and syncs that are under 5 ms late count for nothing.
A primary whose disk alone is slow may hand over once for no gain. A preferred replica returns after 40 s in place of 10, if its link was full. A straggler's checkpoint can take four times as long.

## Wrong guesses

- **That a primary's fall was the trouble.** Handing over only made the starved machine a needed backup, and the rate stayed at half.
- **That mending the grants could not keep a bad primary.** Writes then no longer queued, so it stayed, at twice the usual p99. One that pauses three times as long as a backup now gives way after 2 s, if writes wait 15 ms.
- **That a needed backup should postpone its checkpoint.** The bound on a restart is in its own applying time, which a starved one has used up by then (est.). Not built.
- **That checkpoints were the cause.** In three runs on thirty machines, most checkpoints in a bare quorum made that replica's syncs under 3 ms longer. The worst took them from 12 ms to 24. The scrub reads at most 8 MB/s, and was left alone.

## What stands in the way

- **A machine that cannot receive.** On thirty machines, a fixed 100 ms more for every trip gave only about a fifth more rate in an overload. A starved machine there also runs its network's tunnel and an edge. So the simulator probably overstates the gain.
- Syncs that average over 100 ms are beyond the allowance. A backup that loses each core 70% of the time, 8 ms at once, lets 116,000 of 150,000 writes/s pass, where it was 21,000.
- The measure takes a second to rise, so a sudden fall still leaves a backlog of seconds.
