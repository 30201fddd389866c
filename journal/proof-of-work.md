# Fences go by proof of work

## The problem

[Fences](fences.md) lost nothing within P9, but they stopped groups that could have gone on, and `status` then named no command, or `salvage`. A review, by a model, simulated 264 pairs of faults at `4935ae46`: 46 ended in a stop with no command that worked.

There were two roots.

- Six places guessed from outside whether a replica worked, and each took "no bad sign yet" for health. A new process, a new connection and an idle disk all passed. Each fix had added one more sign.
- The remedy knew only silence. `start --without` refused a replica that answered, and any group with a primary.

## The decision

A replica proves that it works, and one clock counts the time without proof. One function chooses the remedy, for `status` and for the test. [The rules](../docs/internals/replication.md#proof-of-work) are in the internals.

`TestEveryStopHasACommand` crosses the faults. With `-pairs` it runs each of over 1,000 pairs in eight kinds of group, and otherwise in one.

## What was tried

| design | outcome |
|---|---|
| Count whole disks among the unexcused only, for an unreadable log | Unsafe by itself. A readmission that cannot commit ends the excuse of a disk that has given up its files, and passing errors then need a salvage. Spin shows it with `READMIT_WITHOUT_QUORUM`. |
| The same, with readmission only under a working quorum | Spin found one more way: the readmission reaches only the excused replica. So a cold start now disregards the log of an excused replica that could not vote. The model holds in 2.5 million states, but for a readmission that arrives seconds after its primary's end, which the 5 s of retries exclude only if nobody is paused for that long. The model also does not check this for a cold start that invites the last replica. Either case could end in a stop, not a loss, and neither has been tried on the code. |
| A replica is level if it has the last commit that it knows of | One that hears nothing was level for ever. It must also hear its primary. |
| Copying always makes the clock stand still, and never puts it back | A replica that waited for room now and then added up its pauses, and was rebuilt while it gained. That is now so only after three runs that never rejoined. |
| Jobs of the log writer that take a second in all | With syncs of 5 s, each job shrank to one entry. The time is now for the bytes, beside the sync. |
| A second for the bytes | Slow disks were not fenced, but `status` called them stalled, which begins at 0.6 s. It is now 0.3 s. |
| Fence as soon as the backers that work are a quorum | In an idle group, a disk that had just hung still counted, and the fence could not commit. One entry now goes ahead of it. |
| Take a job of one entry for the time of a sync | A large entry on a slow disk then made the next job eight times as long. Only small jobs count. |
| A replica cannot vote if its path for entries has stalled | A site that lost large packets was then never invited, though its votes get through and the others need no more. Invitations go by beats, and an operator's start by either. |
| A replica cannot vote until its beat echoes ours | Every cold start took one beat longer. A new run now has a timeout for that. |
| The remedy takes the largest set in which none blames another | Two replicas that kept exiting vouched for each other, since neither knew of its own past. Blame that is not returned now excludes a replica. |
| A replica that does not hear the primary does no work | One cut link then had sound replicas fenced and rebuilt, and a later death needed an operator. One that a working backup could feed now counts as working. The price is that a restart beside the cut can need a command, as in 0.7.0. |
| Only the primary acts on an operator's start while there is one | If that was the replica left out, nothing started. Its backups now stop following it. |
| Delete the guard for a primary with unsteady paths | With fences after 60 ms, one seed in 4,000 had a lossy primary fence sound replicas. One that is heard now gets at least a second, which changes nothing at the default of 10 s. |
| Any disk that lacks something counts against an operator's start | Two laggards that had just taken a checkpoint left only a salvage. Gaps that another voter can fill no longer count. |
| Let fenced replicas that kept their memory count again | Not built. Spin loses a write: `READMIT_THE_SAME_RUN`. |

The test of pairs also showed two stops that were not known. A cold start was preferred to an election that needed fewer votes, although one replica could not answer. And a candidacy waited up to 9.6 s for the vote of a run that had ended.

## The cost

- Two bytes in each beat, and a write of the meta record every few seconds while there is no primary.
- After a write to the log that took over 20 ms, a large backlog can take one more sync.
- A site that returns from a power cut beside the others rejoins after their start, and does not take part in it.
- While some replicas are of release 0.7.0, those are fenced only if they are silent or their disks hang.
