# The simulator's oracle counted the vote of a replica that had been left out

**Found by** the simulator: seed 270400270 at `6efefa7`. The fault is the oracle's.

**How it showed.** A view kept an entry with a deadline, though by the oracle three voters knew that it had never been committed.

**Cause.** One of the three had run on through a cold start that left it out. It still took itself for a member, and voted. The candidate rightly discarded that vote, since the log does not name that run. Two witnesses prove nothing.

**Fix.** The oracle passes over a voter if the newest roster among the votes shows it as left out. Every other voter counts as before.

**Test.** That seed passes at that commit with this change alone.

**Cost.** None.
