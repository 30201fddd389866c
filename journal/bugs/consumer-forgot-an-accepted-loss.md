# A Go consumer was told again of a loss that it had accepted

- **Found by:** the simulator, with seed 840097312 at `b6fcc97d`, alone among about 95,000.
- **How it showed:** A named consumer agreed to skip a discarded record, and later was told `truncated` for that record. It really lacked the record, so nothing was hidden or lost.
- **Cause:** An earlier run's last commit had moved the named position further on. The consumer then goes on from that position, and took the position's accepted losses in place of its own.
- **Fix:** It keeps the later of the two. The Python client never moves to the position in this way.
- **Tests:** `TestAReaderThatFollowsALateCommitKeepsTheLossesThatItHasAccepted`, which failed before the fix. The seed passes.
