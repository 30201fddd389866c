# A quorum that stored nothing kept its primary in place

**Found by** an independent tester (a model).

**How it showed.** The primary was cut from two backups. A third had a stalled disk, or lost the primary's large packets. All writes hung, though three sound replicas were in touch.

**Cause.** The primary counted its quorum by beats. Two complaints elect nobody, and a stuck handover chose the same heir again.

**Fix.** `vsr/hindrance.go`: a primary resigns when its quorum has stored nothing for 1.2 s beyond twice its usual time, it has no follower to spare, and a replica that it is cut off from could vote. The backups' beats say whom they hear. The wait doubles if that recurs within a minute, [up to 20 s](hindered-primary-waited-ever-longer.md). A stuck handover, with entries in flight, turns to a backup that holds the whole log.

**Test.** `TestAPrimaryWhoseBareQuorumStoresNothingIsReplaced` and its neighbours in `internal/lab/sim/hindrance_test.go`.

**Cost.** Writes wait for 1.2 to 1.7 s in these faults, and longer on a busy machine. A primary that is cut off down to a bare quorum also resigns if one entry takes that long.
