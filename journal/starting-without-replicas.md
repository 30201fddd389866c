# Starting without every replica

## The problem

After a power cut, four intact replicas served nothing until somebody found a machine for the fifth. `replace` then gave that one an empty disk, which is the same risk as starting without it.

## Options

| option | why or why not |
|---|---|
| Start on a quorum after a timeout | An old disk has valid checksums, so two absent and one old lose a write with nobody having decided anything. |
| A setting in `node.toml` | It would outlive the outage, and apply to disks that the operator never saw. |
| A leave that names the runs that are up | Chosen. It lives in their memory, and ends when any of them restarts. |

No message changed: an invitation has 0 for an absent replica's run, and only a run that has the leave answers such a one. The opening entry admits no run of an absent replica, so
one that was only out of reach must rejoin.

## The model

`scripts/check-model` has the rule, and had it before the code. An absent replica may go on running there.

| replicas | entries | candidacies | restarts | states | result |
|---|---|---|---|---|---|
| 3 | 3 | 1 | 2 | 1,345,474 | holds |
| 3 | 3 | 2 | 1 | 3,243,514 | holds |
| 3 | 4 | 1 | 2 | 9,249,265 | holds |
| 5 | 3 | 1 | 1 | 77,703,709 | holds |

The last two take minutes, so the script runs them only when asked, with `-DWITHOUT=1`. It fails in 200,966 states if absent replicas count as whole, and in 424,267 if the leave passes to later runs.

## When the operator was wrong

A replica that returns compares its last committed entry with the primary's roster and log, and stops if they fork. It saves whatever it cuts from its log after any cold start. Saving every
cut was the simpler rule, but would put a write and a sync into each ordinary failover.

One case is not noticed: the cluster has since had a second cold start, and retention has released the entries at the fork. The replica then takes a checkpoint.

## A cold start that deadlocked

Seed 772304 showed it. A backup had a checkpoint at op N and lacked the entry N. The new primary held N above its commit point, served repairs only up to that point, and could not commit without the backup.

| fix | result |
|---|---|
| The primary adopts a backup's commit point | An earlier trial: it broke 9 of 1,500 seeds. |
| The primary serves its whole log, and the backup takes it | Unsafe, by reading: a backup that lost its meta record can follow a deposed primary. |
| The same, but only once the backup's log links to an entry of that view | Chosen. The hash chain then proves that both logs agree. |

## A second copy of a replica

Two processes with one certificate kept closing each other's connections at the peers, and the copy's beats said that the primary had given up. The log cannot say which is the true one, since a copy
looks like any restart. The address can: peers dial it. So each process names itself on every connection, and one that differs from the process at the address is refused, if that one
sends two more pulses. The copy keeps running, since during a move to a new address the peers may be the ones that are wrong.

Writing the test found another fault. A replaced run that learned of its successor only after that entry had committed took a new boot id and rejoined, which stopped the successor.
