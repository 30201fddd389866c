# The simulator's oracle counted the vote of a replica that had been left out

**Found by** the simulator: seed 270400270 at `6efefa7`. The fault is the oracle's.

**How it showed.** A view kept an entry with a deadline, though by the oracle three voters knew that it had never been committed.

**Cause.** One of the three had run on through a cold start that left it out. It still took itself for a member, and voted. The candidate rightly discarded that vote, since the log does not name that run. Two witnesses prove nothing.

**Fix.** The oracle passes over a voter if the newest roster among the votes shows it as left out. Every other voter counts as before.

**Test.** That seed passes at that commit with this change alone.

**Cost.** None.

## Again, for the candidate

**Found by** the simulator: seed 960015115 at `6b2b8fdf`, with the same message.

**Cause.** Replica 2 ran on through a cold start that left it out. It learnt of that, took a new boot id, and fetched the log through op 63, but was not yet admitted when the primary restarted. It had the newest log, and won the next cold start. Two members testified that they had acknowledged nothing after op 54. The oracle counted the candidate as a third witness, by what its process had acknowledged before it was left out. But only a replica that has rejoined testifies, as [the rule](../../docs/internals/replication.md#entries-with-deadlines) says. The oracle required that of every voter except the candidate, whose vote is never sent.

**Ruled out.** All five disks were whole in that election, and no vote withheld its log. The story below has no bad reads, slow disks or lossy paths, and fails in the same way at `9cc0fc74`.

**Fix.** The oracle passes over a candidate that was no member when it invited the votes. Any other candidate counts as before. The replicas are unchanged.

**Not done.** A process that was left out but never restarted does remember what it acknowledged, and might testify. That would be a new rule for dropping entries, and the promise already allows a late commit after a primary fails.

**Test.** `TestACandidateThatHasNotRejoinedIsNoWitness` in `internal/lab/sim`.
