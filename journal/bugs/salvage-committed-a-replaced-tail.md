# A salvage committed entries that a later primary had replaced

**Found by** two independent testers (models).

**How it showed.** The survivor was a deposed primary, or a backup that had been cut off with it. A consumer whose position was from the next primary skipped the survivor's records of the same numbers, and was not told that what it had read was lost.

**Cause.** A salvage took the whole log as it stood. One disk cannot show whether its last entries were committed: a primary that is cut off leaves the same as one that loses power just after it has acknowledged them.

**Fix.** `salvage/ending.go`. Dropping those entries would lose acknowledged writes in the common case, so they are kept.
A backup's disk cannot show it either. So the gap always comes before them, and a position among their old numbers is refused.

**Test.** `TestASalvageRefusesAPositionThatADeposedPrimaryAlsoUsed` and `TestASalvageRefusesAPositionThatABackupOfADeposedPrimaryAlsoUsed` in `internal/lab/sim`.
The simulator reads a successor's records back as far as the salvage says that their numbers hold, and counts the rest.

**Cost.** This concerns the writes of the survivor's last moment, at most about 250 ms. Renumbered records can reach a consumer twice, in almost every salvage of a disk that stopped under load.

Those entries can also hold [a write that was reported as late](salvage-runs-a-write-reported-late.md).
