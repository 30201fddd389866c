# A warm drill could not run with a group for commands

- **Found by:** the rehearsal for [thirty machines](../where-the-time-goes.md), and the first power cut there.
- **How it showed:** After `split 0 --all`, every shard of a warm drill spun for ever before its start. With that mended, `power-cut` reported a longest gap of 40 s.
- **Cause:** A shard tried names until one hashed to each group, and none hashes to group 0 then. And the report took a group to which nobody wrote for one that stood still.
- **Fix:** The shard names that group outright. The report leaves out a group without records, unless some write failed.
- **Tests:** `TestEveryGroupCanBeProbedAfterGroup0GaveAwayItsGateways` and `TestALogToWhichNobodyWroteHasNoGap`. `bench/target/rehearse.sh` now makes the split.
