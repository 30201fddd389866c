# Unsaved votes, and how they fit with fences

## The problem

A cold start needs every replica's vote, and a vote needs a sync. A replica with read errors may not write until its peers hold the whole log, and they [may need a primary for that](bugs/read-errors-now-wait-too-long.md).
So one bad sector could stop a group for good. A vote without a sync ends that.

**Fences** were then designed, and [built later](fences.md). They let a cold start go without replicas that the group had already given up on, and they need a sync before a cold vote:

1. **Fence.** The primary logs a roster that names no run of a silent replica, and ignores its acknowledgements. A quorum must remain.
2. **Excuse.** Once that entry is committed, every later entry marks the replica as excused.
3. **Start.** A cold start may leave out the replicas that the newest log's last entry excuses. They do not count as bad disks.
4. **Return.** A fenced run draws a new boot id, and rejoins. The entry that admits it clears the mark.
5. **Recall.** Before a cold vote, a replica syncs that view against each replica that the invitation names. It refuses any excuse from a log that ends in an earlier view.

Both had to be in one model before either was built.

## Options for the vote

| option | why or why not |
|---|---|
| Give up the unreadable files at once, and vote | Passing read errors on shared storage then lose acknowledged writes. |
| Only check the peers' logs sooner | It ends the wait of 30 s, and not the one for ever. |
| Save the view in a file of its own | A second record of the view, on a disk that is failing. Not built. |
| Vote without saving, as a damaged disk | Chosen. A cold start counts fewer than a quorum of damaged disks, so a quorum has saved its view. |

## How the two fit

Without fences, a disk that voted unsaved is bad only for that run. If its errors pass, it may come back whole with its old view: a quorum of others remembers the new one, and every later cold start asks them all.

With a fence that is no longer so. A start on an excuse asks only three of five, and two of those may be bad. So **any one** of the three must be able to speak for all, and a forgotten vote breaks that in two ways.
With three replicas, A, B and an excused C, and nothing but passing read errors:

| mistake | how a write is lost |
|---|---|
| `RECALL_UNSAVED` | A votes unsaved in a cold start that readmits C. B and C commit. A comes back whole, B has read errors, and the two start on the old excuse. |
| `EXCUSE_UNSAVED` | A votes unsaved in a start on the excuse, and B opens a view. B loses its record of that. A then opens a *lower* view, and commits. A copy of B's opening, at C, would look newer. |

Our first rule forbade unsaved votes only where a start readmits somebody. Spin found the second row against it.

We also weighed counting such a disk as bad until it has rejoined. That makes both rows a matter of two bad disks. But passing read errors on any number of disks must lose nothing, so it would weaken a promise.

So fences get one more rule:

6. **No unsaved vote while a fence may stand.** That is so if the candidate's log has a fence in force at its last entry that is known to be committed, or at any later one. The invitation says so, and the vote then waits for its sync, as rule 5 needs.

It costs little. While two replicas are fenced and away, every commit needs the third disk, so its vote alone would not resume the writes. The group waits needlessly only if the fenced replicas return in the very cold start in which another disk is unreadable.
With one of five fenced, one unsaved vote should be safe, since two good disks remain. That is by reasoning only.

### With `start --without`

A replica that an operator leaves out saves nothing either, so the same two mistakes come back. Spin found both. There the start must go ahead, since it is the remedy when a fenced site returns and a third replica has died.

7. **An operator's start uses no excuse.** An excused replica that stays away must be named too, and counts as a bad disk (`EXCUSE_BESIDE_A_PERMIT`).
8. **If a fence may stand, a replica that it leaves out is a bad disk until it has followed that start** (`FORGIVE_THE_ABSENT`). Today it is one only during the start. The command must say so.

## Figures

`rejoin.pml` and `fences.pml`, with three replicas unless a row says otherwise. With `UNREADABLE=1` any number of disks have passing errors. With `UNREADABLE=2` they stand beside empty and old disks.

| start | `UNREADABLE` | entries, candidacies, restarts | states | result |
|---|---|---|---|---|
| no fences | 2 | 3, 2, 2 | 4.7 million | holds |
| no fences, with `start --without` | 2 | 3, 1, 2 | 2.0 million | holds |
| no fences, five replicas | 2 | 3, 1, 1 | 2.7 million | holds |
| no fences | 2 | 3, 2, 3 | 31.0 million | holds |
| no fences | 1 | 3, 2, 3 | 14.2 million | holds |
| C excused, with `start --without` | 2 | 4, 2, 1 | 21.0 million | holds |
| a fence may be made | 2 | 4, 1, 2 | 4.2 million | holds |
| C excused, and A unreadable | 1 | 4, 2, 2 | 5.5 million | holds |
| the same | 2 | 4, 2, 2 | 12.7 million | holds |

`scripts/check-model` runs the second and the last but one. It requires each of these mistakes to fail. Those of rules 7 and 8 take too long for it, and failed after 6.1 and 7.0 million states.

| mistake | states until it fails, about |
|---|---|
| An unreadable disk is not counted among the bad ones | 0.1 million |
| Excuse before the fence is committed | 0.8 million |
| Count a fenced replica's acknowledgement | 0.03 million |
| Leave out rule 5 | 0.2 million |
| Readmit a fenced run under its old boot id | 0.05 million |
| `RECALL_UNSAVED` | 6.0 million |
| `EXCUSE_UNSAVED` | 5.5 million |

The model fences only one replica, and only with three in all. It leaves out checkpoints, deadlines and forks beside fences.

## The rules as built

### Unsaved votes

A replica with [provisional damage](../docs/internals/storage.md#read-errors) may not write to its disk until its peers hold the whole log, and they may need a primary for that. So it votes in a cold start without syncing the view, unless a fence may stand.

- The vote counts as that of a damaged disk. A cold start takes fewer than a quorum of those, so a quorum has synced the view and has every committed entry.
- The replica does not stand, and asks of a candidate only the entries that it knows to be committed.
- It acknowledges nothing until it has synced the view.

A disk that is only slow never votes so. It may alone have a write, if two others have come back old, and the other four would look as they do when nothing is wrong. So a cold start waits for it, unless an operator [leaves it out](../docs/reference/commands.md#start).
