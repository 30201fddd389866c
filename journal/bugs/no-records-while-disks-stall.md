# A new reader got no records while the primary could not commit

- **Found by:** an independent tester (a model).
- **How it showed:** With most disks stalled, a new connection was told only `retry_later`, though every replica had the records.
- **Cause:** A connection's first records wait for a barrier, and the barrier waited for the log.
- **Fix:** Barriers are [confirmed by heartbeats](strangers-fill-the-log.md), which replicas with stalled disks still send. A reader whose named position must first be logged still waits for the disks.
- **Test:** `TestABarrierPassesWhileNoDiskAnswers` in `internal/replica`.
- **Cost:** None.
