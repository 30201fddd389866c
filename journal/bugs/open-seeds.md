# Seeds of the simulator that failed

Any change shifts the seeds' runs. So each was traced at a commit where it failed, and a cause in the product has a story.

## Still open: a starved primary whose site loses packets

Its timeouts are up to 1.8 s longer for some time after it was short of processor time, so it sees no stall, and leads on. The backups' requests for entries reach it only slowly. Of 2,933 runs with that fault forced, two had no commit for 2.5 and 2.9 s, where the oracle allows 2.2. [Judging paths without that allowance](../paths-between-replicas.md#when-the-fault-moves) would depose primaries on every overloaded machine.

## Still open: a tiny disk that is full twice a second

`healing,any` 940913 at `2ddb314e`: a gateway stores only 16 writes in two minutes. Two checkpoints of 11 KiB and 4.5 KiB of kept records take most of a budget of 48 KiB. Some 45 entries a second without new records fill the rest twice a second, and the disk is full for over half of the time. The gateway tries about every 4 s, and is mostly put off. Each answer is right. A real budget is at least several hundred times as large.

## Faults of the product

| seed | at | what failed | cause |
|---|---|---|---|
| `fences,any` 930858 | `7962dddf` | A write that never ran was called unknown. | [A voucher outlived its writer's id.](voucher-outlived-its-writers-id.md) |
| `archive,salvage,split` 153 | `c0b148e3` | A view went without a replica that no entry excused. | A primary that had been cut off, and had yet to resign, called a cold start. It took the excuses from a newer log, and so left itself out. It could not have won, since its log was older than its voters'. `942be68d` had mended that without a test: `TestAnOutdatedPrimaryCallsNoColdStartOnAnotherLogsExcuses` fails in the same words without it. |
| 2037726 | `e0860c38` | A group had no primary for 10 s. | [Earlier restarts held up a cold start.](earlier-restarts-held-up-a-cold-start.md) |
| 840040749 | `78469861` | Nothing was committed for 2.38 s, while a site lost 60% of its packets. | The others left the election to the replica with the best paths, whose log was too old to win. It stood three times. A replica without a primary now counts as able to lead only if it needs no vote of a newer log: `TestNobodyWaitsForACandidateWhoseLogIsTooOldToWin`. |

For the last, we forced a loss of 20 to 60% at two replicas of five, and starved one replica first in half of the runs. The gain is within the noise, so the case is rare.

| | runs | p99 of the longest gap, s | over 1.5 s | over 2.2 s |
|---|---|---|---|---|
| before | 2,748 | 1.37 | 17 | 2 |
| after | 2,933 | 1.30 | 18 | 2 |

## Mistakes of the harness

| seed | at | what failed | cause, and what has changed |
|---|---|---|---|
| `fences,any` 940898 | `2ddb314e` | A replica was admitted beside a quorum of empty disks. | Only one was empty. A second after a swap of disks, its end gave a replica its own disk back, although a later swap had emptied it again. A swap now ends only itself. |
| `giving-up,salvage` 443 | `e0860c38` | A successor answered `damaged`. | It was right. Its survivor lagged, and lacked the entry that gave some objects up. Those had been pruned 0.4 s before the hold for the copy began. The hold now brings such objects back, and the successor must still serve every record. |
| 2023258 | `e0860c38` | A reader stood still for 10 s. | After an outage of 34 s its patience was 40 s, and its connection lost one answer and went on, which no stream does. A real client pings, and leaves in 5 s. The simulated one now pings too, and gets no pong on a connection that has lost a frame: `TestAReaderSoonLeavesADeadConnectionAfterALongOutage`. |
| `healing,any` 940245 | `2ddb314e` | A rebuild never ended. | The check killed the spare about every 3 s for all of its two minutes, and each run needed over 5 s to apply the log. The kills now end after one minute. |
| 840137330, and `full-disk,archive` 900130 | `aa791f6d`, `e0860c38` | A command of the set-up was never committed. | Sites were lost without a pause until the set-up had ended. They now pause if it has taken a minute. |
| `gateways` 1 | `4935ae46` | An entry with a deadline was kept, though its voters seemed to know that it was never committed. | The candidate's last entry fenced two of them. The oracle went only by the rosters in members' votes, and now also takes the candidate's, as the candidate does. |
| `fences,salvage` 9567 | `4935ae46` | The group committed nothing, though its log excused the lost site. | An operator's start had ended all excuses, and the power failed before its entry was committed. The oracle now follows such a start too. |

## New seeds

None of these 31,527 failed. The aim was 100,000, for which the machine was too busy.

| commit | ordinary | focused |
|---|---|---|
| `82cd0985` | 9,423 from 910000000 | 4,406 of `any,any` from 915000000 |
| a draft of `cf9588c4` | 7,981 from 920000000 | 5,194 of `moves,any` from 925000000 |
| `8eda4d8b` | 2,496 from 930000000 | 2,027 of `fences,any` from 935000000 |

[Some stories](stories-that-need-luck.md) fail with other random numbers.
