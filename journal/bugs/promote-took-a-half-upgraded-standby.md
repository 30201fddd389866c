# `promote` took a half-upgraded standby, which then served nobody

- **Found by:** an independent test, by a model. No record was lost.
- **How it showed:** With edges of 0.6.0 after the switch to format 7, `standby status` said `ready` and `promote` succeeded, but no edge served. With old replicas and a lost store, `promote` carried entries to them at which they exited. A repeat checked nothing.
- **Cause:** `promote` inferred a node's release from the words "so upgrade it" in its last error. An edge has none, and a lost store replaces a replica's.
- **Fix:** Each node says the newest format that it reads, and whether the backup is of a later release. `standby status` and every run of `promote` compare that with the logs' format.
- **Cost:** A replica of 0.6.0 cannot say why it has stopped. So one with any error is refused, even that of a lost store, until it is upgraded or stopped.
- **Tests:** `TestAStandbyIsNotPromotedWithANodeThatCannotReadItsLog` in `test`, and `TestAReleaseIsJudgedByWhatItsNodeSays` in `internal/ops/standby`.
