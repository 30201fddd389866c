# A read that names a replica can get records just after they were discarded (open)

- **Found by:** the promise check, at `c620504`.
- **How it showed:** `promisecheck --seed 270107` broke the rule on discards in 2 of 994 checks, and `--seed 270108 --groups 3` in 3 of 682. Each was an HTTPS read from one named replica.
- **Cause:** Not traced. Such a read does not wait for its replica to reach the barrier's number. Probably the logged barrier used to give a backup time to apply the discard, and [one confirmed by heartbeats](strangers-fill-the-log.md) does not.
- **Fix:** Not yet attempted.
- **Test:** Those commands. There is no expected-to-fail test yet.
- **Cost:** None.
