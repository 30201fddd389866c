# Giving way only to a replica that would do better

This adds to [leadership by trial](leadership-by-trial.md). The rules are in [Health](../docs/internals/health.md).

## The problems

**A primary on a capped link could stay for ever.** `TestSlowPrimaryGivesWay/network` failed now and then. A trial began only once writes had waited 100 ms at the servers.
A few gateways with full windows keep their backlog to themselves, so that happened only if the first burst came before the grants shrank. In the stuck state the primary saw 0-50 ms, while it carried 276 of 600 writes/s.

**Trials happened where no primary could help.** With twelve clusters on six cores and no fault, 36 runs of 8 s had 24 handovers. In the simulator of speed, capping the edges' links brought up to 5 in 10 s, and capping every replica's up to 7.

## Finding a full link

| option | why or why not |
|---|---|
| A lower threshold, or the edge reports a write's whole time | By Little's law the wait is the gateways' windows over the rate, so some fleet is under any threshold. Nor does it say whose link is slow. Not built. |
| Edges time their pings to each replica | Behind a slow edge link the primary's connection has the backlog, so the primary is blamed. Not built. |
| Backups time how long copies wait for their outlines | Copies are not always sent. Not built. |
| **Each replica times its beats, and reports the queue on its best path** | Chosen. Beats already carry echoes. The capped primary measured 4-25 ms, and its backups 0.2-0.5. |

The real test, with 6, 7, 9 and 12 gateways on six cores of a shared machine. A run passes if the primary has changed within 8 s.

| clusters at once | before | with the link rule | with the doubts below too |
|---|---|---|---|
| two or three | | 12 of 12 | 12 of 12, within 0.8 s |
| twelve | 7 of 12 | 24 of 24 | |
| twelve, beside 18 busy loops | 9 of 12 | 36 of 36 | 12 of 12, within 7.2 s |
| four, beside 18 busy loops | | | 8 of 8, within 1.3 s |

The middle column spans three small revisions of the rule. Twelve clusters overload six cores, so in the first two columns some of those changes were needless trials.
`TestAPrimaryWhoseLinkIsFullGivesWayHoweverFewWritesWait` has 128 simulated runs. Without the rule the primary stays in 14.

A link that lets small flows pass its queue, or drops packets without queueing them, shows beats nothing. Trials remain for those.

## Doubting a trial

Replicas also report how busy they are applying. A trial is put off for 20 s, or ruled out, when these figures show that the backup has the primary's limit too.

| changes of primary | before | after |
|---|---|---|
| 36 real runs on an overloaded machine, with no fault | 24 | 4 |
| simulated: the edges' links are capped | 0-5 | 0 |
| the same, and every replica runs for 30% of the time | 0-4 | 0-2 |
| every replica's link is capped | 0-7 | 0-2 |

The simulated runs had 10 s of trouble before, and 8 s after. The last row cannot be 0 without slowing every justified handover: the primary's link fills half a second before the backups' do, since it relays entries until the edges send copies.

**What it costs.** Blind trials sometimes did good. These are the simulator's cases at scale 0.02, whose machines differ by up to two times.

| | before | after |
|---|---|---|
| `overload`, mean of 8 seeds, thousand writes/s | 528 | 502 |
| `overload-rebuilding`, likewise | 472 | 427 |
| `priority`, one seed | 461 | 402 |
| `bystanders`: telemetry's worst p99, ms | 258 | 132 |
| the five cases of a slow primary, and `slow-survivors` | | unchanged |

In the one run that was examined, the rate was lost while writes waited for the quorum's disks, when neither version tries another primary. Why an earlier change of primary helps then was not found.

## Ten million gateways

Three replicas on one disk [changed their primary with no fault](quick-restart.md#results). Their logs show that every such change below was a trial.
These are the first writes of `BenchmarkReplicas -listening 0.02 -seed 23`, alternated on a quiet machine of 32 cores. Each run was stopped after that stage, and so before the benchmark's count of the writes.

| | `0216a905` | `c5256637` |
|---|---|---|
| changes of primary | 6, 3, 2 | 0, 0, 0 |
| longest time without an answer, ms | 737, 512, 588 | 44, 38, 41 |
| thousand writes/s | 267, 282, 312 | 324, 324, 329 |

The later commit has many other changes. The pauses that began the trials have gone too, and the runs do not show which change ended them.
The likely ones are [cheaper copies during a checkpoint](large-tables.md#copies-during-a-checkpoint) and [the index's buffers](slow-disks-and-lost-packets.md).

## Wrong guesses

- **The median of the latest round trips.** Beats that were held up arrive together, and the latest of them has waited least. A full link measured under 1 ms, and 4 of the 128 runs failed. Every beat now counts, in a mean without the two longest.
- **That a starved process only delays all beats alike.** With every replica running for a tenth of the time, one gave way for its link. A starved primary's link is no longer judged.
- **That a quarter of a second shows how busy a backup is.** While the primary pauses, its backups have nothing to apply, and look quicker. Installing 2,500,000 gateways beside busy loops still brought two changes in each of two runs.
  With a memory of 3 s, and 2 s before a starved primary tries another, two runs had none, and a third did not finish in the time allowed. The case `primary-slow` now takes 1.1 s to hand over in place of 0.7, and its p99 is 349 ms in place of 238.
  The tables under "Doubting a trial" and "Finding a full link" are from before this change.
- **That a backup which was lately slow should be passed over for 30 s, whatever happens.** On a busy machine all have been, so a starved primary stayed. One whose trouble has lasted for 2 s now gives way all the same.
- **That an edge on a slow link always stops sending copies.** It does only if they are 100 ms late. The primary also needs the rule that no queue of its own means no fault of its own.

## Not changed

[Writes that miss short deadlines](bugs/missed-deadlines-hold-up-other-writers.md) still cause elections. Those are not handovers: a new view is the only way to drop an entry, so no measurement of health can save them.
