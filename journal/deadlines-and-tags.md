# Deadlines and tags

## The problem

"Open valve 7" timed out after 2 s and ran 12 s later. Exactly once says nothing about when. And an operator who asked whether batch 4411 had
landed could ask only by request number, which starts again in each session.

The options below were judged on paper, and only the chosen ones built.

## Whose clock

| option | against |
|---|---|
| The log's own time, which leases use | It stands still while the cluster is down, which is just when commands are late. |
| The gateway's wall clock | Meters boot in 1970. |
| A time to live, counted down at each hop | Nobody sees the time spent in the network, and a repeat begins again. |
| The primary's wall clock | One wrong machine decides, and the log's time must never fall. |
| **The median of the replicas' wall clocks, in each entry** | Six bytes that were spare in the header, and a round trip every five minutes for a gateway to read it. |

A gateway reads that clock from a `Pong` and counts on with its own timer. Every error in the reading, its delay and an allowance for drift, makes the
deadline earlier. HTTPS also takes a `timeout` for callers without state; it has the faults of a time to live, and the docs say so.

A late write is refused and uses up its number, like one to a forbidden topic. Dropping it instead would leave a gap that stops the writes behind it.

## An entry gets its time before it commits

A primary without a quorum could give a write a punctual time, and commit it an hour later. So an entry with a deadline in it is made only within
5 ms of another's commit. On an idle cluster the primary first commits an empty entry, which costs that write one more round of replication.

That leaves the entries that are under way when the quorum goes. No design removes them: such an entry may be on a majority, and acknowledged. A
second entry to confirm the first only moves the same moment. So the promise is about the record's time, which a device can check before it acts.

## Where the last tag lives

| option | against |
|---|---|
| Search the log | Slow, and retention removes the answer. |
| In the receipt | Receipts are kept for two sessions, and it is the idle gateway that is asked about. |
| **A table of its own, in the checkpoint** | Memory for each credential that uses tags, up to 4,194,304 of them. |

A gateway asks with a registration, not with a read. A read could be overtaken by a write that the gateway's earlier self left at some edge, and
the gateway would then send that batch again. A new session shuts all such writes out.

## What went wrong

- **A replica forgot a peer's clock when the peer died.** With all four dead, the median was the primary's own clock. If that was a day ahead, so was
  the log's time from then on, and every deadline had passed for a day. Readings are now kept. The simulator had not seen it because it gave replicas no wall clocks.
- **A write that was reported as late could still run.** The client gave up on an unsent write by its own timer, reported that, and only then removed it, in a commit that damage
  may undo. After a restart the write was judged on the cluster's clock instead, and the two can disagree. The simulator excused this after any clock jump; with that excuse narrowed, 20 seeds of a
  million failed, each with a replica's or an edge's clock jump and an undone removal. A power cut during the report did the same. The client now first makes a commit that cannot be undone, in which every stored deadline has
  passed, then reports, and then removes the write and restores the other deadlines. That costs one more commit for each batch of such writes. Marking only those writes would spare the others after a cut between
  the two commits, but needs a new field that older clients would drop. The simulator's excuse is gone.
- A majority of clocks that run ahead and are then corrected still has that effect. Letting the log's time fall would mend it, and would break seeking by time. It fails on the safe side, and is left.

In 4,000 seeds, 34,618 writes with deadlines ran and 54,061 were refused, and 953 gateways without an outbox learned their last tag. Seven planted bugs in these rules are all caught.

## The rules as built

### Entries with deadlines

An entry that no primary has committed has been applied nowhere, so it is safe to drop. Replicas drop such an entry, and all later ones, if it has a write with a [deadline](../docs/reference/deadlines.md).
The edges then send those commands again, and the next primary judges the deadline anew.

| who drops the entry | when |
|---|---|
| A primary | The quorum's acknowledgements arrive after the deadline, and also after a **grace** of 150 ms plus twice the usual time to commit, up to 4 s. The primary then starts a new election instead of committing. If that happens in two views in quick succession, the grace becomes twice what the last entry took, up to 4 s, for a minute or until a similar entry commits quickly. Each further such view can double that limit. |
| A candidate | The votes prove that the entry was never committed. Either the primary that made it says, without having restarted, that it left that view without committing it, or a quorum of voters say that they never acknowledged it. Only replicas that have rejoined count, since any other may have forgotten. The candidate waits up to 150 ms for their votes. |
| A primary that resigns, and a backup that hears of that | At once, so that a salvage of its disk does not run the write. |

Where the grace exceeds a second, the primary first logs the excess as a *margin*, and every replica refuses a write that has less time left. So no primary commits its own write over a second late.

A copy of the disks may still have the dropped entries. So the first entry of the next view uses up the commit numbers of the entries that its primary has dropped. If that copy is ever restored, no reader's position lies among them.

A backup acknowledges an entry after its deadline only once a beat's echo shows that the primary is alive. So a clock can only delay an acknowledgement or a commit. It never decides whether an entry was committed, and a wrong clock cannot lose one.
