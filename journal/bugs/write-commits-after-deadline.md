# A write that was ordered in time committed after its deadline

**Found by** a review of the design, and shown by an independent tester (a model). Fixed wherever the replicas can know. In the other cases an expiry keeps devices from acting on the write.

**How it showed.** Every backup was paused for 4 s. Writes with a deadline of 1 s that were on their way to the backups ran when those woke.

**Cause.** An entry is judged by the time at which the primary ordered it. It was committed whenever a majority came to hold it, by that primary or a later one.

**Fix.** An entry that no primary has committed has been applied nowhere, so nobody has been told of it or has read it. Such an entry is now dropped if it has a deadline. The edges send its commands again, and they are judged anew.

- A primary that gets its quorum after the deadline does not commit. It opens a new view without the entry.
- A candidate drops the entry if the run that made it says that it never committed it, or if a quorum of voters say that they never acknowledged it. It waits up to 150 ms for such votes.
- A backup that wakes or syncs after the deadline acknowledges the entry only to a primary that is still alive. So it stays a witness if that has died.

Clocks decide only when a replica holds back. What is dropped depends on promises alone, so no wrong clock can cost a committed write. Witnesses speak from memory, since a disk may be an old copy.

**What remains.** The primary is dead, restarted or out of reach at the election, *and* fewer than a quorum of the voters have kept running without acknowledging the entry. Then there is a second history, in which each voter has seen exactly the same:
those that are not witnesses acknowledged the entry, and the primary committed it and told the gateway. Dropping it would lose an acknowledged write there, so it runs, as late as the election is.
A confirming entry only moves the question to that entry. Waiting for the old primary would let one dead replica stop the cluster.

**What is allowed.** A change of view holds up every writer, so an entry always gets 150 ms, plus twice what commits have lately taken. A write that was ordered with less time left can be late by the difference.
If a primary has to leave two views in quick succession, for a minute it allows twice what the last entry took, or entries that are always slow would never commit.
That had no limit at first, so two stalls of an hour would have let a write be two hours late, as a review by an independent tester (a model) noticed. The limit is now 4 s, and doubles with each further such view. A fixed one would stop a cluster whose entries all take longer.
What commits have lately taken had no limit either, as another review noticed: a view whose first entries spanned long stalls gave the next write twice as long. That now counts for at most 4 s too.
So where every commit takes over 4 s, a write that misses its deadline costs an election. With syncs of 5 s, that held up writers for about a minute in the simulator.

**A bound.** That left no limit to state: after two stalls, a third let a write run 2.5 s late with nothing crashed. Capping the allowance would stop a cluster whose commits are slower than the cap, if writes with deadlines keep coming.
So the allowance stays, and the primary logs what it has beyond a second as a margin. A write with less time left than the margin is refused, and none is committed over a second late. The allowance for stalls also ends once a like entry commits quickly,
or a healthy cluster would refuse short deadlines for a minute. A bound of 150 ms was considered: it would refuse writes that could have been in time whenever a commit takes over a few milliseconds.

**Tests.** `TestAStallAfterTwoOthersMakesNoWriteLate` and `TestWhileCommitsAreSlowAWriteWithTooLittleTimeIsRefused` show the bound. In `internal/lab/sim`: `TestAWriteInFlightAsTheQuorumGoesDoesNotRunLate` has six outages, `TestTwoStallsDoNotLetAWriteOutlastAThird` and `TestAViewThatBeganSlowlyDoesNotLetAWriteOutlastAStall` show the limits, and `TestAWriteThatWasAcknowledgedOutlastsItsDeadline` and `TestShortDeadlinesOnSlowDisksChangeNoPrimary` guard the other side.
`TestACommandThatIsCommittedLateIsAcknowledgedAndReachesNoDevice` shows the stated rule for what remains. The oracle used to judge only when a write was ordered. It now judges its commit too, and every new view by what its voters knew (`lateness.go`).

**Cost.** [A change of view](missed-deadlines-hold-up-other-writers.md) after a stall that outlasts a deadline in flight. Up to 150 ms more for an election with such a write in the log. The primary reads its clock once more for each entry.
No stored format changes. A vote has one more field, only if the invitation asks for it. Replicas of 0.3.0 give no such vote, and as primaries commit as before.
