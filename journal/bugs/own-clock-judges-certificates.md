# A node's own clock judged certificates, and a wrong date could not be left

- **Found by:** an independent tester (a model).
- **How it showed:** One clock six years ahead stopped a cold start, or locked the operator out. One that was slow admitted an expired admin. After all clocks had been wrong by a year and were corrected, the replicas went on refusing each other.
- **Cause:** Three checks used the machine's clock. And the only connections that could bring new readings were judged by the date that the old readings gave.
- **Fix:** Every check uses the cluster's date, and a node whose certificate has ended by its own clock starts with a warning. At a date when a replica's own certificate is not valid, it judges by its own clock.
- **Test:** `TestAReplicaWithAWrongClockJudgesByTheDate` in `internal/replica/replicaserver`, and `TestAnAdminIsJudgedByTheClustersDate` in `internal/ops/admin`.
- **Cost:** One goroutine for each connection to a replica.
