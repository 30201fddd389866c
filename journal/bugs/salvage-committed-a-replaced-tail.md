# A salvage committed entries that a later primary had replaced

**Found by** two independent testers (models).

**How it showed.** The survivor was a deposed primary, or a backup that had been cut off with it. A consumer whose position was from the next primary skipped the survivor's records of the same numbers, and was not told that what it had read was lost.

**Cause.** A salvage took the whole log as it stood. One disk cannot show whether its last entries were committed: a primary that is cut off leaves the same as one that loses power just after it has acknowledged them.

**Fix.** Dropping those entries would lose acknowledged writes in the common case, so they are kept, with their own numbers. The new history doubts them: a bare number among them is refused, and a cursor is taken only with the survivor's view id.

**What was tried before.** The gap in commit numbers came before those entries, which renumbered them. That reached consumers twice in almost every salvage of a disk that stopped under load, and the valve example ran old commands again.

**Test.** `TestASalvageRefusesAPositionThatADeposedPrimaryAlsoUsed` and `TestASalvageRefusesAPositionThatABackupOfADeposedPrimaryAlsoUsed` in `internal/lab/sim`.
`TestNoCommandRunsAgainAfterASalvage` in `examples` and the simulator's `goback.go` require that records keep their numbers.

**Cost.** This concerns the writes of the survivor's last moment, at most about 250 ms. A reader that keeps only a number, and stopped among them, reads some again.

Those entries can also hold [a write that was reported as late](salvage-runs-a-write-reported-late.md).
