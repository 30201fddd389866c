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

## Two readers that stopped

Two seeds at `b000b32b` (`-focus split,any` 32167, and `split,gateways` 41334) ended with a reader that made no progress. A fault in the reader's regrouping was the natural guess, and was wrong.
The simulated network reorders a connection's frames even after it has healed. A reader sends its choice of a group and then two requests, and an edge rightly ends a connection whose request comes first.
That happened two times in three, and in these seeds about 18 times in a row. No stream does it. A healed connection of such a reader now keeps its order.

The oracle excused a child for lacking an inherited record if the *present* map gave it to another group, and asked the product's own `Serves` about that.
But a child must keep the records of every gateway that it began with, for readers that have yet to hear of its own split. The oracle now asks who owned the gateway at the child's birth. No seed failed for that.

## Splits beside other features

Splits first ran only beside plain faults. Adding clock faults, small disks, salvages, fleet commands and MQTT found these:

| fault | found by | test |
|---|---|---|
| A damaged disk of a parent could not be salvaged until its child served, since the floor stood still. | `split,full-disk`, one seed in 100 | `TestADamagedDiskOfAParentIsSalvagedBeforeItsChildServes` |
| A child's disk that ended at its first entry, which has no commit number, was refused as the parent's. | `split,full-disk,salvage`, four in 150 | `TestAChildIsSalvagedAtEachOfItsFirstEntries` |
| The MQTT door took a moved client's expiry from the parent's clock. That was 0 on an edge that had heard no serving parent, so the message was stored as expired. | `split,salvage`, one in 150 | `TestAMovedClientGoesByItsNewGroupsClockOnceThatIsKnown` |
| The HTTPS door did the same with deadlines, on a connection from before the split. | searching the doors for the same mistake | `TestACallerThatASplitHasMovedGoesByItsNewGroupsClock` |

The last two are the price of letting doors go on calling the parent's core.

## A child takes no time from its parent after the fork

In seed 52000335 (`-focus split,salvage,full-disk`) a child's expiry clock gained a year. Its parent's wall clocks had been set ahead after the fork, and the parent had then started cold, so its count jumped by that year.
A trace of every count that was heard showed the way. A replica of the child restarted, and heard the parent's count once. It kept that as the highest, and its peers' counts then made it believe it.

| rule | verdict |
|---|---|
| The parent gives a child no count once it has applied the fork. | Not enough: a backup can hear of a jump before it applies the fork. |
| **That, and no count with a jump that the parent's replica has yet to apply.** | Chosen. Moves and resizes are unchanged. |

The child needs no count from its parent after the fork, since each new replica has one before it offers itself. If all lose it, the child recovers as any group does, from an edge or by a jump.
`TestAChildsLateReplicaDoesNotBringItsParentsWrongClock` and `TestAParentsBackupTellsAChildOfNoJumpThatItHasYetToApply` fail without the rule.

## Ten million gateways

`BenchmarkSplit` in `internal/lab/largefleet`, one run each, on three cores of a machine whose load was about 100. Every gateway follows commands. The state took 6,623 MiB before the split.

```sh
go test ./internal/lab/largefleet -run xxx -bench 'State$' -benchtime 1x -writes 300000 -keep /tmp/fleet
go test ./internal/lab/largefleet -run xxx -bench Split -benchtime 1x -keep /tmp/fleet
```

| side | ns for a write while pruning | slowest entry | longest wait at 200,000 writes/s | MiB after pruning | after a restart |
|---|---|---|---|---|---|
| parent | 3,023 | 13 ms | 17 ms | 6,625 | 5,381 |
| child, deleting one shelf of positions with each entry | 13,374 | 226 ms | 68 s | 5,781 | 3,718 |
| **child, copying the other positions to a new store** | 2,904 | 23 ms | 33 ms | 4,963 | 3,719 |

The first design meant to delete 256 positions with an entry, but could not stop inside a shelf, which has 2,400 at this size. Each deletion also searched the shelf.

The aim of giving back half the memory is missed. With a million gateways, a restarted parent has 552 MiB, of which topics and their ledger are 212 and positions at least 68. Its child has 384, of which topics are 207.

| way to drop topics | why not |
|---|---|
| Those whose maker has moved | Other gateways may write to it. Its offsets would begin again at 0. |
| Those that only their maker has written to | The same for a meter that is replaced under a new name. It needs a comparison on every write, and more of the maker's key in each topic. In a parent the ledger would also become vague for the whole prefix. |

Neither was built. Compacting the tables without a restart was not built either: a fleet that is being split is growing, and uses the free elements.

## The shared lock stays

A datagram write holds an edge's lock for about 2 µs, of 12 to 15 µs in all (see [the edge at ten million](edge-at-ten-million.md)). So the lock would limit an edge at about 500,000 writes/s, which takes seven cores.
That is an estimate. The edge had the same limit before the split, and more edges or a restart lift it. Capacity after splits has not been measured.

## The scenario `growth`

Two runs at full scale, with a new replica struck while it copies and each new first primary struck, passed their audits with 483,903 records each.
The machine's load was 80 to 140, and the drill itself ran 5 and 7 s late at its p99, so their latencies say nothing.

## Open

Seed 52000251 with `-focus split,salvage,full-disk` still fails. A salvage applied a survivor's uncommitted fork, and then refused the disk for having more groups than `cluster.toml`. Cutting the fork off would be wrong if it had been committed elsewhere.
