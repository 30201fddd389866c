# Format 5 changed after its release

**Found by** reading the code, and by two independent tests, all by models. No release had it.

**How it showed.** On the data of 0.5.0, acknowledged MQTT writes were dropped at replay, and a checkpoint with a retained message stopped every replica. A rolling upgrade cut off all edges. A replica that `resize` or `split` had made refused its own `node.toml`.

**Cause.** Work that was written while format 5 was open changed its layouts and rules in place, and no test compared a build with the last one of that format.

**Fix.** See [Opening format 6](../format-6.md).

**Tests.** `TestAReleasesLogsGiveItsState` in `internal/replica/broker`, and the runs of `TestRollingUpgradeUnderLoad` and `TestAReleasesFilesWorkAfterAStop` from `d6833629`.
