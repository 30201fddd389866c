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
So at first the child's core shared its parent's lock on edges that ran through the split, and the parent's core passed calls on.
Such an edge gained no parallelism until it restarted. That design, last in `5abd172d`, has since been [replaced](#a-lock-for-the-child).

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

Trying two operators with two copies of the folder showed that moves were the gap, and not resizes or splits. A command followed a moved replica's admin port, but decided by its own file.

| with an older folder | what happened | now |
|---|---|---|
| `move` | It put two replicas of a group on one host. | Every command first takes the replicas' moves into its copy of the file. |
| `replace` | It made a folder for the host that the replica had left. | The same. |
| Two moves at once | Neither command can know of the other. | The primary checks hosts and sites at the take-over. |
| Every replica had moved | An edge that had been down could not find the group. | A primary that has moved calls the edges too, and they tell operators. |

Putting the addresses in the directory would have mended only the first two, and would have made a move depend on group 0.

## A standby and a split

A standby that gave itself the new group would need hosts, ports and certificates, which only an operator has. So `standby grow` stays, and the rule is that nothing is silent.
Two cases were. A standby's replica that restarted without its store forgot the split, and reported that it could be promoted. It now reads the map from its own log.
And a promotion whose new group had only its parent's log printed just an older time for it. Salvages, restores and promotions now say that the group has no write from after its split.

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
| A child's salvage named its parent's intact records as lost, since it counted offsets only among the records that a child keeps. | `split,salvage,full-disk`, two in 500 | `TestAChildsSalvageNamesNoIntactRecordOfItsParentsAsLost` |
| The MQTT door took a moved client's expiry from the parent's clock. That was 0 on an edge that had heard no serving parent, so the message was stored as expired. | `split,salvage`, one in 150 | `TestAMovedClientGoesByItsNewGroupsClockOnceThatIsKnown` |
| The HTTPS door did the same with deadlines, on a connection from before the split. | searching the doors for the same mistake | `TestACallerThatASplitHasMovedGoesByItsNewGroupsClock` |

The last two were the price of letting doors go on calling the parent's core.

Running splits after an upgrade found [a fault of shares](bugs/share-left-at-a-skipped-number.md) that needed no split: the simulator had never run shares in format 4.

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

## A lock for the child

With a shared lock, an edge that ran through splits had one lock for all groups. The manual asked for a restart, which costs every gateway a handshake.

| option | why not, or why |
|---|---|
| Give only datagrams and new connections to the child's lock. | One old connection that the child's core serves keeps the locks tied. |
| Share the lock, move every connection in the background, and then part the locks. | It needs all that the next option does, and a second phase. |
| **Each connection knows its present lock, and a hand-over takes both.** | Chosen, in `24dab940`. The core's passing on of calls is deleted. |

Three things in the doors had been guarded by the shared lock. Frames are now staged for each group, and join a stream's one outlet in order. The MQTT lease's keeper has its own mutex.
The guard against replays is copied, since a new one would have cost each moved gateway a round trip.

`BenchmarkOneEdgeAfterSplits` in `test` has 2,000 gateways write over TLS through one edge, without pause, and checks every offset. All processes share one quiet machine of 32 cores.
The two commits ran alternately. Each figure is thousands of writes/s, in each of three runs.

| commit | one group | split into four | then the edge restarted |
|---|---|---|---|
| `5abd172d`, shared lock | 809, 859, 962 | 764, 856, 779 | 922, 1,092, 894 |
| `24dab940`, a lock for each | 863, 955, 909 | **952, 1,132, 1,004** | 915, 1,069, 991 |

So the change by itself gains 1.29 times at the median, and a restart no longer gains anything. With the shared lock, splitting had made this edge slower.
Four groups carry little more than one here, with the gateways, the edge and twelve replicas on the same cores and disk. Datagrams were not measured.

## The scenario `growth`

Two runs at full scale, with a new replica struck while it copies and each new first primary struck, passed their audits with 483,903 records each.
The machine's load was 80 to 140, and the drill itself ran 5 and 7 s late at its p99, so their latencies say nothing.

Later, on four cores of a machine whose load was 160, the full scale **failed**: 73,368 writes were still pending at the end, and none was lost, doubled or out of order. The drill itself ran 41 s late.
The new locks were the suspect, but `d6833629` failed alike there, with 90,656 pending. Both runs used about 520 s of processor time in 130 s, which is all four cores.
At `--scale 0.3` on those cores, `733c4733` passed with 144,633 writes and all 21 faults and changes.

On 16 shared cores, `c1cd139a` passed at full scale in its one run: 483,903 writes, none rejected, unknown or pending, with all 21.
The load rose to 98, and the drill ran 8.8 s late at its p99. So the meters' p99 of 7.7 s says nothing, and this scenario's latency has yet to be measured on a quiet machine.

## A disk that ends with a fork

In seed 52000251 (`-focus split,salvage,full-disk`) a salvage applied a survivor's uncommitted fork, and then refused the disk for having more groups than `cluster.toml`.

| option | verdict |
|---|---|
| Keep the fork, like any other uncommitted entry. | Half the gateways then belong to a child that may never have begun, and whose disks may end before the fork. |
| **Keep it only if the cluster's map confirms it, and otherwise end the log before it.** | Chosen. |

The second had been rejected at first, since the fork may have been committed elsewhere. But so it may for a disk that is one entry shorter, and that was always accepted.
The command asks the child, the edges and the other groups for the map, and says so when it calls a split off.

Writing the rule showed two more faults. An uncommitted fork that a later primary had replaced was accepted, since the number of groups matched, so parent and child disagreed on the last shared commit number.
And a *committed* fork was refused if no other node ran. That one is now written into `cluster.toml`.

## Counting the shared log once

| figure | options | choice |
|---|---|---|
| Lag | Count the shared log in the parent alone; drop the second count in the command; halve it on each side. | Halve it. The first two show 0 for a child that has unread records, and the second does not mend the metric. |
| Topics | Keep each topic's count at the split; drop the rows that another row includes. | Drop the rows. The count would take 8 bytes for each topic, and a comparison on every write. A topic that both sides go on writing keeps two rows, each with its next offset. |

`publish` without a credential issues a new name for each run. It ended in `@group-G` only once the cluster had several groups, so a first split served half of the earlier runs from the child. Now it always does.

## The rules as built

### The steps

| step | what happens | code |
|---|---|---|
| Turn | The command logs the plan in group 0, which accepts one at a time. So no two children take one index. | `ops/splitting`, `lineup.Splits` |
| Plan | It logs the plan in the parent. Edges make a core for the child, and link to its replicas. | `groups.Growth` |
| Copy, follow, offer, fork | As in a resize. The fork's commit is the point of no return. | `replica/moving`, `replica/fork.go` |
| Hand over | Each edge passes the moved gateways' unanswered requests to the child's core, as retries. An idle connection follows at its next request. | `edge/split.go` |
| Begin | The child elects a primary. Both sides have applied the fork alike, and a log becomes the child's at the first entry of the child's lineup. | `broker/split.go` |
| Settle | The child's first message to the parent shows that it has committed an entry. The parent logs that, and writes checkpoints again. | `replica/split.go` |
| Prune | Each side drops the other's tags, MQTT sessions, receipts and vouchers, about 1,000 with each entry. A child drops all that concerns commands at its first entry. Both keep every topic, since any gateway may write to it and must get its next offset. | `broker/prune.go` |

### The rules

| rule | what it prevents |
|---|---|
| Ownership is checked when a request is applied. A replica gives another group's gateway no answer, not even one that needs no log entry. | A write that was taken before the fork and ordered after it, and so runs in both groups. |
| A replica tells an edge of a split before any later commit number or answer. | A moved gateway being given a number that its group lacks, and a request that nobody sends on. |
| The child can copy the parent's log only as far as the fork. | A child that has some of the parent's later entries. |
| The parent writes no checkpoint and deletes no log until the split has settled. | The log through the fork being deleted while the child may still lose its copies. |
| Group 0 allows the next split only after the parent has logged the fork, or that the split is called off. | Two groups with one index. |
| A door sets a gateway's deadlines and expiries by the clocks of the group that owns it now. | A write that runs late, or is stored as expired, once the two groups' clocks differ. |
| A parent's replica gives the child no count of the clock once it has applied the fork, or while it has yet to apply a jump of the clock. | The parent's wrongly set wall clocks making the child's records expire early. |
| A salvage that must cross a hole in a parent's log also settles its split. | A salvage that fails because the floor may not rise. |
| A salvage keeps a fork that its survivor does not know to be committed only if the cluster's map has that split at that commit number. | Gateways given to a group that never began; two groups that disagree on where their logs part. |
| An MQTT session never expires in the group that does not own it. | The deletion of positions that its client still uses. |
| Pruning does not raise the receipts' [horizon](../docs/internals/sessions.md#receipts). In a root it spares the names that end in `@group-G`, and all that was last used before format 5. | Unknown outcomes for the group's own gateways. |
| A group refuses a map that differs from its own on whether a split moved all. | An older operator's program, which drops that flag, giving half of the gateways to two groups. |
| A group that hears of a split which its log lacks logs it, and gives those gateways up. | A parent that has gone back in time taking them back. |

A child begins with its parent's history id, because checkpoints carry that. So its replicas may copy from the parent, and a replica stops if its log says that it is of another group.

On an edge the child's core has its own lock from the start. A hand-over holds both locks, the parent's first.
Each connection has a `hub.Seat`, through which its door locks the core that serves it now, so a connection stays with its door and its poller.
The datagram door keeps its state for each group in a *desk*, and gains one for the child, with a copy of the parent's guard against replays.

Pruned elements stay in their tables' free lists until a restart, and new gateways use them. So a split frees little memory at first: [the journal](splitting.md#ten-million-gateways) has the figures.

`split.pml` checks the first five rules with Spin, and takes each group's log as one committed sequence. The [simulator](../docs/internals/simulator.md) runs the real code: `go run ./cmd/harrowgate-sim -focus split`.

### Who has the map

The map only grows, so of two maps the longer is the later. Each group's log has every split of that group, and learns of the other splits [from the other groups](../docs/reference/directory.md#with-several-groups).
Edges keep what they have heard in `splits.json`. Operators' commands get the map from the replicas. If a parent is down, they ask the edges and the planned child.
