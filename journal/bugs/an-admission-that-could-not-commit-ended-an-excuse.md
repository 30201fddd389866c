# An admission that could not commit ended an excuse

**Found by** an independent test, by a model.

**How it showed.** A site was lost, fenced and replaced. A third replica's disk hung while the group was idle, and then the new, empty machines started. No replica was excused any longer, and only `salvage` was left, where a `replace` would have done.

**Cause.** The primary admitted a fenced replica if a quorum of the others worked, and an idle disk counts as working. The admission ends the excuse, also if it never commits.

**Fix.** As before a fence, one entry goes ahead, and must have just been committed.

**Test.** `TestEmptyReplicasKeepTheirExcusesBesideAnIdleDiskThatHangs`. `TestACandidateThatHasNotRejoinedIsNoWitness` needs such admissions, and now lets that entry through first.

**Cost.** A fenced replica rejoins one commit and one beat later.

**What remains.** A disk that fails for good within that beat still does this. The tester proposed to count a replica as whole once it has copied the whole log from a member that kept running. That changes whose vote counts, and was not tried.
