# An agreement to skip from format 4 covered later losses

**Found by** reading the code, by a model.

**How it showed.** A reader with a marked cursor or a position of format 4 was told *released* of a later discard, and went on.

**Cause.** Format 4 stored no date with such an agreement. The upgrade took it to cover every loss before the switch.

**Fix.** After the switch it covers none that could be later. The reader is `truncated` once, and gets a dated place. Logs that went from format 4 to 5 replay as before.

While a cluster is still in format 4 this cannot be done, since its checkpoints and answers have no room for a date.

**Tests.** `TestAMarkedCursorPassesNoLossOnceLossesHaveDates`, `TestAWaiverDoesNotCoverALaterDiscardAfterTheUpgrade`.

**Cost.** A reader that is among lost records at the switch must agree to skip them again.
