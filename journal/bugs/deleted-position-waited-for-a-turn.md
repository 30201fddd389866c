# On a full disk, a reader waited for a turn to hear that its position was deleted

**Found by** the simulator: seed 280186961 at `a3b92549`.

**How it showed.** A consumer's commit was answered `retry_later` for 10 s after the faults had ended, until the run gave up.

**Cause.** A second process had deleted the position and made it anew. Only the log said `not_found`, and on a full disk such a command waits for a turn, of which all consumers share one in 10 s. Until then the reader could not open the new position and commit to it.

**Fix.** A commit says when its position was made. If the primary has applied the log that far, and the position is gone or newer, it answers `not_found` in place of `retry_later`, without the log. No later entry can undo that. What is logged has not changed.

**Test.** `TestAReaderOnAFullDiskNeedsNoTurnToHearThatItsPositionWasDeleted`. The seed passes with the fix.

**Cost.** None. A commit that does not say when its position was made still waits for a turn.

**Since 0.5.0.** [Allowances](../owning-the-reserve.md) have replaced turns. The test is now `TestAReaderOnAFullDiskNeedsNoAllowanceToHearThatItsPositionWasDeleted`.
