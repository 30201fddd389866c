# A read that names a replica could get records just after they were discarded

- **Found by:** the promise check, at `c620504`.
- **How it showed:** `promisecheck --seed 270107` broke the rule on discards in 2 of 994 checks, and `--seed 270108 --groups 3` in 3 of 682. Each was an HTTPS read from one named replica.
- **Cause:** Such a read did not ask its replica to have reached the barrier's number. A logged barrier had given a backup time to apply the discard, and [one confirmed by heartbeats](strangers-fill-the-log.md) does not.
- **Fix:** It waits for the barrier and asks for that number, as every other read does. Only if no barrier passes in a second, or the edge is cut off, does a binary read take what the replica has, since that is the one way to look at a cluster without a quorum.
- **Test:** `TestAReadThatNamesAReplicaAsksItToHaveReachedTheBarrier`, and those commands.
- **Cost:** A named replica that is behind the cluster answers `retry_later` until it has caught up.
