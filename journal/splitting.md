# Splitting a group

## The problem

The number of groups was fixed by `init`, so a utility had to guess its final size on the first day. `resize` already forked a log onto new machines.
A split needs that fork with a parent that goes on, and a rule by which exactly one group owns each gateway. [The design](../docs/internals/splits.md) describes what was built. This page has the choices for writes.

## Which side is this log?

Telling each broker its group from its configuration would make applying depend on more than the log, and every tool that replays a log would need to be told too.
So both sides apply the fork alike, and the next entry's lineup says which side a log is.

## Who moves

The first design divided a range of keys. A hash of the key and the child's index needs no ranges. The first version took one bit of the key for each split,
but an edge's index of credentials uses those same bits, so a group would have used only a fraction of its slots.

Names that end in `@group-0` must never move, or a control room that is issued later could not be sure of group 0. But the tables know keys and no names, so a parent that pruned by key
would drop such a gateway's receipts, and its retry would run twice. The options were:

| option | why not, or why |
|---|---|
| List them in the fork, from the register | `publish` issues such names without the register. |
| Raise a horizon for pruned keys | It is safe, but turns their retries and last tags into "unknown". |
| Do not prune | The limits grow with the tables, so each group would come to need twice the memory. |
| **The broker notes such keys as it applies their submits** | Exact from format 5 on. What was last used before that is not pruned in a root. |

Pruning goes by keys in the tables' order, since elements' numbers differ after a restart.

## Handing connections over

Four doors keep state for each connection under its group's lock. Moving that between two locks would have changed all four.
Instead the child's core shares its parent's lock on edges that run through the split, and the parent's core passes calls on. The datagram door keeps its guard against replays too.
The price is that such an edge gains no parallelism until it restarts. That cost has not been measured.

The design had a result "moved" for a request that is ordered after the fork. It is not needed. An edge hears of the split first, and sends every unanswered request to the child, as after a failover.

| connections that are handed over at the fork | time under the lock, with 200,000 connections |
|---|---|
| All that move (commit `135c1811`) | 517 ms |
| Only those with requests under way | 4 ms |

Those are from `go test ./internal/edge -bench Divide`, on four cores of a shared machine. The guess for the first had been about 100 ms.

## Where the map lives

Each group's own log decides its splits, and the groups pass the whole map to each other. Group 0 only gives out turns, so that two children cannot take one index.

Sites are now facts in the directory, because two operators could otherwise break the rule for sites between them. Replicas' present addresses are not, and `moved*.json` stays:
a cold start needs addresses before any log, so a copy in the directory would replace nothing. Nor would it help an edge that was down throughout a resize of group 0. The new primary now calls each edge instead.

## The wait

`go test ./test -run xxx -bench WaitAtAFork -benchtime 1x -fork-gateways N`, at `cfebd837`, on an otherwise idle machine of 32 cores. It has real processes on loopback, two edges, and three replicas to begin with.
Each figure is the longest wait of any write, in ms, in each of three runs. Every offset was checked, and no gateway connected again. The target is 500 ms.

| gateways | at rest | split: moved | split: others | resize: its gateways | resize: others |
|---|---|---|---|---|---|
| 1,000 | 18, 8, 8 | 17, 16, 17 | 17, 11, 11 | 22, 21, 15 | 20, 14, 18 |
| 6,000 | 6, 6, 5 | 39, 16, 27 | 20, 17, 22 | 26, 24, 20 | 15, 16, 20 |

The gateways offered about 3,000 and 18,000 writes a second, far below a group's capacity. In the simulator a moved gateway waits 15 ms, 22 ms if any one replica is killed at the fork, and 178 ms if one is frozen.

## Checks

`split.pml` holds in 424,605 states, and fails with each of its seven mistakes. It was written after the replicas' code, and found nothing new.
Of 15 planted bugs the simulator catches 11, and unit tests are relied on for four. "Two take their turn at once" is among those, because the simulator's tests missed it.

The simulator found three real faults. One was with `-focus split,any`, seed 5066, at `1e865f2c`. The first guess was that a parent which writes no checkpoint keeps all that its child needs.
But its readers pass the moved gateways' records, so its floor rose, and a child's replica that copied again began without records that the child must retain. The floor now stands still until the split has settled.

In another (`-focus split,disks`, seed 12162) the parent's clock jumped just after the fork. A late replica brought that count to the child's primary, whose expiry clock fell by the 5 ms of the way. A primary now takes such a jump without losing time.

In the third (`-focus split,any`, seed 20861) a backup had taken a snapshot just after the fork, which it could not write. That kept it from installing a peer's checkpoint, and so from ever learning that the split had settled. It now drops such a snapshot.
