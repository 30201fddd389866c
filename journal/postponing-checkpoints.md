# A group's peak: checkpoints, and the index

## The problem

Applying takes up to twice as long while a large checkpoint is written, since each element that changes is first copied for the snapshot. Every write waits for the primary's applying.
So in a peak the seconds with a checkpoint had a p99 of 50 to 300 ms, and the others about 20. The aim was 30 ms in the worst second at 700,000 one-off writes a second.

`BenchmarkPeak` in `internal/lab/largefleet` has 2.5 million gateways write once to three real replicas, as fast as that goes, and then at once offers a fixed rate. It checks every answer.
Comparisons are of three alternating runs on an idle machine of 32 cores, with logs in memory. Each sitting had another machine, so only figures within a table compare.
**These machines carried only 590,000 to 700,000 writes a second**, where the one on which the aim was set carried 846,000 to 934,000 with the same release. So 700,000 overloaded them, and the p99 was compared at 500,000.

## When a checkpoint may wait

| option | why not, or why |
|---|---|
| A primary always waits for eight times the log | A prototype showed the gain. But nothing bounds its restart, and a calm primary gains nothing. |
| The primary takes a backup's checkpoint | Equal logs give equal bytes, so this would remove its checkpoints for good. But it adds a quarter to what the primary's link receives, and a second kind of transfer. Not built. |
| **A busy primary waits, while a restart would be quick and the disk has room** | Chosen. A checkpoint that is asked for, by a tight disk, a peer or damage, never waits. |

A restart cannot leave the replay to a backup, since the old primary usually has the newest log, and so must lead. The bound therefore needs an estimate of that replica's own replay. It took three attempts.

| estimate of the replay | result |
|---|---|
| The time for which the apply lane has been busy since the snapshot | A calm lane takes longer over each write, so the allowance could be gone before a peak began. This was seen by reasoning, and not in a run. |
| The unsaved log, at the speed of the last 3 s | Too long. It ended the wait after about 6 s at 500,000/s, and the worst seconds were as before: 107, 151 and 149 ms, against 269, 158 and 142 for 0.6.0. Restarts took 4.8 to 5.7 s, where it expected about 9. |
| Two thirds of that | Chosen at first, and [wrong](#the-restart-again). Restarts after about 2.3 and 7.5 s of applying (est., from their entries) took 2.3 to 3.0 and 5.2 to 5.6 s, which is a slope of a half. 0.6.0 gave about 0.65, likewise estimated. |

The estimate takes the disk to read 1 GiB a second, and leaves 3 s of the 15 for a slower one. No restart from a real disk was timed.

At 500,000/s for 10 s, against the commit before. The new runs also have the index's change, below, which does not touch the apply lane.

| | before | after |
|---|---|---|
| worst p99 of a second after the first, ms | 300, 54, 60 | **32, 28, 29** |
| p99 of the first second, ms | 161, 106, 64 | 83, 108, 33 |
| the primary's µs a write | 6.9, 5.1, 5.0 | 4.8, 4.9, 4.5 |
| its peak memory, MiB | 1,299, 1,293, 1,282 | 1,171, 1,184, 1,176 |
| restart of all three, right after the peak, s | 3.8, 3.8, 3.4 | **11.4, 10.8, 7.5** |

So the price is the restart, and this peak uses nearly all of the allowance. A longer or faster one gets a checkpoint, and its slow second, after about 15 s of applying.
The first second is slow with either build. That was not traced. Counting it, the two builds' worst seconds overlap.

**The aim was not shown to be met.** At 700,000/s both builds were overloaded. With the second estimate, 0.7.0 then carried 614, 628 and 637 thousand writes a second against 592, 592 and 591 for 0.6.0,
and their worst seconds took 1.1 to 1.5 s against 1.9 to 2.0. With the first, against the commit before, they took 638, 543 and 267 ms against 1,762, 342 and 356.

## The restart, again

After a stop of all replicas, a candidate must have the newest log **and have applied it**, since the numbers that it skips depend on the state. So a restart takes as long as the quickest replica among those with the newest log.
If the logs end alike, a backup with a fresh checkpoint leads. If the old primary has one entry more, as is likely under load, all wait for its replay. No handover can shorten that.

That explains why restarts were either quick or slow. It also shows that the slope of a half was wrong: the quick restarts from which it came were probably a backup's.
These are 10 s at 700,000/s, after one-off writes had lost their slots, in three alternating runs:

| | a busy primary postpones | it does not |
|---|---|---|
| worst p99 of a second, ms | 54, 54, 66 | 59, 94, 53 |
| mean of the seconds' p99s, ms | 34, 30, 31 | 34, 40, 33 |
| the primary's µs a write | 3.5, 3.4, 3.8 | 4.0, 4.0, 4.1 |
| restart of all three, s | 2.6, 3.4, **9.3** | 2.4, 2.9, 2.6 |

For the slow one, two thirds of the applying would have predicted about 7 s, and the whole of it 9 to 10. So a primary that used its whole allowance of 12 s could have needed 16 (est.), which is over the target.
**The estimate now counts all of the applying.** Postponing gains less than it did, now that a checkpoint is cheaper, and the ranges of the p99s overlap. It stays, since ten million gateways have checkpoints four times as long. That was not measured.

## Turns

Each replica's spacing already differed by a sixteenth, which only makes their checkpoints drift past each other. Equal groups on one machine did not differ at all.
A checkpoint now begins only in its replica's turn, by the wall clock, which costs no message. The turn is the replica's index plus twice its group's. Adding the group only once would
give equal turns to all the replicas of a machine whose indexes fall by one from group to group. The simulator shows that a group's replicas take turns, and a unit test that groups do. **The gain on shared machines was not measured.**

A backup acknowledges when it has synced, so its checkpoint delays a commit only once its applying is a whole pipeline, 32 MiB, behind. That is 160 ms at 700,000/s, and both backups of three replicas must be so together.
In the runs above the backups went on writing checkpoints, and no second after the first passed 32 ms.

## Where the time goes

These are profiles of 0.7.0 at 680,000/s on a busy machine, in µs a write. They show shares, and are no comparison.

| | primary | backup | floor (est.) |
|---|---|---|---|
| applying, on one core | 0.99 | 0.87 | 0.1 for two cold pages, and as much for the rules |
| decoding ahead: the key's SHA-256; parsing; scouting | 0.16; 0.13; 0.22 | 0.15; 0.13; 0.21 | 0.06; 0.03; none with one record |
| the index: reading back; parsing; sorting; merging | 0.09; 0.12; 0.11; 0.19 | 0.13; 0.10; 0.10; 0.20 | none; none; 0.03; 0.05 |
| the log | 0.30 | 0.24 | 0.03 for a copy; three quarters here is allocating memory for files |
| links | 0.67 | 0.37 | 0.15 a link |
| all, with checkpoints and the runtime | 3.6 | 2.7 | 0.8 to 0.9 |

Only applying limits the rate. A third of it is prefetching, and most of the rest waits for memory too, since a one-off write touches 18 cold pages. The tables are already on huge pages.
So **no change here can raise the limit**: that needs fewer records for each gateway, and a new format. The same change would shrink what a checkpoint must copy, which is the cure for a peak of any length.

## Merging the index

A merge compared whole topics three times for each item, and copied each three times. But a run already says how many bytes a topic shares with the one before.
A tree of losers with offset-value codes uses that, and decides most matches by comparing two integers. Its runs are the same, byte for byte, so readers are not affected.

Sealing a run shares the new writer, and takes its memory in one piece. `go test ./internal/replica/logindex -run - -bench 'Merge|Seal/300'` gave:

| ns | before | after |
|---|---|---|
| a topic, in a merge | 138, 122, 133 | 68, 100, 78 |
| a write, in sealing | 270, 232, 216 | 149, 174, 152 |

A write is sealed once and merged up to three times, so that saves about 0.2 µs (est.). Backups took 3.6 to 4.3 µs a write in the runs above, against 4.0 to 5.9 before, which overlaps and includes their fewer checkpoints.

| also considered | why not |
|---|---|
| No index on the primary, or none in a peak | The work is only put off, and is then done from the disk. Narrow readers would scan after each failover. |
| A `wire.Cursor` that moves an offset, and so needs no write barrier | Built, and removed by the next commit. It needs more bounds checks. On the busy machine it took 105, 100 and 92 ns a write, against 103, 89 and 79, so it was not timed further. |

While a large merge runs, the builder falls out of the log's cache of 32 MiB, and reads the log back. Merging in slices between its other steps would save that 0.1 µs, and a real disk's reads. It is not built.

## Against 0.6.0

`b117ad05` and `9cc0fc74` ran in turn, four times each, on an idle machine of 32 cores, with logs in memory. The commands are those of `docs/performance.md`, with `-length 12s` for the peak.

| | 0.6.0 | `b117ad05` |
|---|---|---|
| 700,000/s offered: carried, thousands/s | 681, 668, 672, 676 | 683, 683, 683, 685 |
| the worst second's p99, ms | 366, 589, 538, 547 | 249, 321, 303, 245 |
| the primary's µs a write | 5.44, 5.29, 5.30, 5.26 | 4.80, 4.91, 4.88, 4.64 |
| 200,000 meters' writes a second: servers' µs a write | 57.3, 52.1, 50.7, 50.3 | 49.1, 51.7, 51.1, 51.2 |
| their p99, ms | 24.4, 20.9, 19.8, 20.1 | 19.9, 20.4, 20.5, 20.5 |

This machine's apply lane takes 1.45 µs a write, so 700,000/s is its limit in both builds, and the goal of 30 ms is far off. In all four new runs the last second is the worst. That was not traced.
At 200,000/s nothing has changed. An edge peaked at 204 to 212 MiB in all eight runs.

## The rules as built

### Checkpoints

A replica writes a checkpoint after every 256 MiB of log, or every sixteenth of its budget if that is less. Its first comes after an eighth of that.
So that a large state is not written too often, the next one also waits for log of eight times the last one's size, up to an eighth of the budget.
A restart replays that log. So once the replica has rested twice as long as the last one took to write, it waits for at most 1 GiB, or two thirds of that one's size if that is more.
Applying is slower during a checkpoint. So after one of 16 MiB or more it waits for at least 1 GiB, within that eighth, until it has rested 32 times as long.
The log is trimmed only behind a checkpoint, so they come sooner when the disk is nearly full of released records.

When the last checkpoint had 16 MiB or more, the next may be postponed:

| who | waits until |
|---|---|
| A primary that spends 40% of its time applying, or more | It is calmer. |
| Every replica | Its turn. Each has 2 s in rotation, by its wall clock. Replicas that have the same index in different groups have different turns, so they can share a machine. |

The wait ends once the log since the last checkpoint is an eighth of the budget, or a restart would take about 12 s to load that checkpoint and replay the log, going by how fast the replica now applies it. So a long peak still has checkpoints.
One that frees a tight disk, replaces a damaged one or serves a peer never waits.

A replica that has sent a checkpoint to a peer keeps the log after it until that peer has caught up, or has made no progress for 30 s. It gives that log up before its own disk is tight.
A backup that then needs another checkpoint fetches the entries after it into memory meanwhile.
