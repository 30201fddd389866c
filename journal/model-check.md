# A model of rejoining and cold starts

## The problem

The [rules for restarts](restart-rules.md) are our own, and only the simulator had tried them. It samples schedules, and the
losing ones that we had found by hand need several restarts and votes in one exact order.

## Options

| option | why or why not |
|---|---|
| More simulator seeds | They run the real code, but cannot show that no schedule is left. |
| Spin, on a model written by hand | Chosen. It is one small package and a C compiler, so the check can run in CI. |

The model (`internal/replica/vsr/model/rejoin.pml`) has no timers: anyone may stand at any moment. Messages stay in the network
for ever, and a disk may come back empty or old. It leaves out checkpoints, holes and unsynced writes. The property is that a committed entry is in the log of every
later primary, and that no view has two.

## Figures

`scripts/check-model`: 20 s on a busy 32-core machine, and 50 s of processor time. States are stored as hashes, so a
collision could hide one.

| replicas | entries | candidacies | restarts | states | result |
|---|---|---|---|---|---|
| 3 | 3 | 2 | 2 | 3,242,530 | holds |
| 3 | 4 | 1 | 2 | 996,814 | holds |
| 5 | 3 | 1 | 1 | 2,330,048 | holds |
| 5 | 3 | 1 | 2 | 54,810,658 | holds |

The last row took 8 minutes, so the script runs it only when asked: `-DN=5 -DENTRIES=3 -DCANDIDACIES=1 -DRESTARTS=2`.

A model that cannot fail shows nothing, so the script also removes one rule at a time, with three replicas:

| mistake | states until it fails |
|---|---|
| Trust a disk after a restart | 1,415 |
| Count the vote of a newer log | 3,532 |
| Rejoin before the admission commits | 12,171 |
| Start cold on a quorum | 28,345 |
| Start cold however many disks are empty | 56,898 |
| Vote before rejoining | 63,754 |
| Answer an invitation that names another run | 248,546 |

## What it does not show

The bounds are small: with five replicas there is only one candidacy. Nothing ties the model to the Go code but reading both.
