# Moving a replica under load

## The problem

Groups can start on five machines only if they can leave them later. The one way to move a replica was to kill it and `replace --host` it. The group was then a replica
short for as long as the new one took to copy the whole log, and every other node needed a new `node.toml` and a restart.

## Options

They were judged on paper, and only the last of each table was built.

| how the new machine gets its vote | against |
|---|---|
| A change of membership, through five, six and five replicas | It alters every quorum rule, the rules for old and empty disks, and the cold start. Those are the parts that have been hardest to get right. |
| A learner inside `vsr` | Every array and message there is indexed by replica, and two machines would have one index. |
| **Copy outside `vsr`, revoke the old certificate, and rejoin as a replica with an old disk** | The group is a replica short while it rejoins. |

The last adds no rule to replication. The copy has only committed entries, so it is a disk that the replica could have had. It is marked as not whole, because the old machine may have acknowledged more.

| how the others learn its address | against |
|---|---|
| In the log | This was the plan. But after a power cut the other replicas wait for the replaced one before they have any log to write to, and an edge that restarts needs the addresses before it can reach the log. Both would have needed a file as well. |
| Host names alone | It works, and `replace` still relies on it. But old and new cannot both run under one name. |
| **The replica tells its peers, they tell each other and the edges, and each keeps a file** | An edge that was down while all five moved needs a new `node.toml`. |

An address is dated by the certificate that came with it, so the later one always wins. A certificate older than the address is refused, which shuts the old machine out even where no revocation could be committed.

The copy runs at a set rate or at twice the rate at which the entries were written, whichever is more. A fixed rate would never end on a busy group, and no limit would take the source's network from writes.

## What went wrong

- With all of a group's new machines started at once, two of them passed the primacy back and forth for ever. Each primary stepped down so that its own replica could move, and the next did the same.
  The primary now gives one turn at a time, and is slow to give one or to step down in the first 3 s of its view.

## Measured

MEASURED
