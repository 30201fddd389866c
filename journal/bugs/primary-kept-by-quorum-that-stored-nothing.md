# A quorum that stored nothing kept its primary in place

**Found by** an independent tester (a model).

**How it showed.** The primary was cut from two backups. A third had a stalled disk, or lost the primary's large packets. All writes hung, though three sound replicas were in touch.

**Cause.** The primary counted its quorum by beats. Two complaints elect nobody, and a stuck handover chose the same heir again.

**Fix.** [Paths are now judged by what they deliver](../paths-between-replicas.md), which replaced the first fix. By that, a primary resigned when its quorum had stored nothing for 1.2 s or [longer](hindered-primary-waited-ever-longer.md), but only if it was also cut off from a replica that could vote.

**Test.** `TestAPrimaryWhoseBareQuorumStoresNothingIsReplaced` and its neighbours in `internal/lab/sim/hindrance_test.go`.

**Cost.** See that entry.
