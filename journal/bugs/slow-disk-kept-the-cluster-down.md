# One very slow disk kept the cluster down after a power cut

- **Found by:** an independent test, by a model, of `9cc0fc74`.
- **How it showed:** All five replicas lost power, and one disk then took 30 s over each read. No primary was elected, and `start --without` refused, because that replica "is running".
- **Cause:** A cold start needs every vote, and a replica could not vote until it had opened its folder. If it had the newest log, the others also waited for its replay.

## Options

| option | why or why not |
|---|---|
| Only let `--without` name it | Done too, but it needs a person. |
| The others leave out a replica that is late | They cannot tell a slow disk from a large folder, or from a cut link. Only the replica can. |
| Give up after so long in `Open` | A sound disk with a large log would count as a bad one at every start. |
| Turn slow reads into read errors | A folder of which nothing can be read stops its replica, so there would still be no vote. |
| The replica times its reads, and votes as a damaged disk | Chosen. It is the [unsaved vote](../fences-and-unsaved-votes.md), so the others need no new rule, and those of 0.6.0 take it. |

Our first rule let only a replica that had yet to rejoin withhold its log. But one rejoins before it has replayed. The simulator's check of progress found that in 2 of 4,400 seeds:
a member with the newest log held up the next start. Members now withhold too, but never from an ordinary election, which counts no damaged disks.

## What it costs

A very slow disk is now one of P9's bad disks. Before, the group would have waited for it, and so would have outlived it *and* two undetected rollbacks. No rule can have both: if a write is on three disks, of which two come back old,
the other four look just as they do when nothing is wrong. With too many bad disks that can be seen, the group still waits.

The stand-in needs the node's own files beside `data/`, and the list of that folder. A machine on which those hang too counts as down.

## Figures

Five replicas in three sites on one busy machine, with a log of 24 MiB. Time from the return of power to the first stored write:

| one disk | before | after, two runs |
|---|---|---|
| is empty | 0.5 s | 0.5 s |
| takes 30 s over each read | no write in 40 s | 1.2 s |
| has 0.2% of its blocks unreadable, each taking 3 s to fail | 18.5 s | 1.9 s |

- **Tests:** `TestAClusterStartsByItselfThoughOneDiskIsTooSlowToOpen` and its neighbours in `test`, and `slowdisk_test.go` in the simulator. Its theme `read-errors` has the fault, and requires a primary within 3 s.
