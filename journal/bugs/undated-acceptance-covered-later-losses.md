# An agreement to skip from format 4 covered later losses

**Found by** reading the code, by a model.

**How it showed.** A reader with a marked cursor or a position of format 4 was told *released* of a later discard, and went on.

**Cause.** Format 4 stored no date with such an agreement. The upgrade took it to cover every loss before the switch.

**Fix.** After the switch it covers none that could be later. The reader is `truncated` once, and gets a dated place. Logs that went from format 4 to 5 replay as before.

The first fix withdrew every position's agreement. The simulator then found named readers that were `truncated` by releases from before they began. A position holds its records against all but a limit or a discard, so the second fix withdrew its agreement only if a deleted topic's records may lie ahead of it. A discard that deleted no topic, because each was written to meanwhile, leaves no such trace.

Format 4 has no room for a date, so a cluster no longer serves in it, and the simulator's oracle has no excuse for it. The agreement is withdrawn on entering format 6, which also covers a position that 0.5.0 took to format 5.

Take two runs of 0.4.0 with such a discard, before the position is made in one and after it in the other. Once it is swept, both leave the same waiver and ledger. That was taken to show that no fix exists. An independent check, by a model, refuted it: `truncated` with *may have missed* is true in both.
So a position now loses its undated agreement whenever any lost record may lie ahead of it.

**Tests.** `TestAMarkedCursorOfFormat4PassesNoLossOnceLossesHaveDates`, `TestAWaiverDoesNotCoverALaterDiscardAfterTheUpgrade`, `TestAWaiverDoesNotCoverALaterDiscardThatLeftItsTopic`.

**Cost.** A reader that is among lost records at the switch must agree to skip them again. Once a discard is swept, format 4 no longer says when it came, or that it was no plain release. That needless `truncated` is an open bug, and these tests are expected to fail: `TestAPositionOfFormat4PassesADiscardFromBeforeItWasMade`, `TestAWaiverStillCoversEarlierReleasesAfterTheUpgrade`, and the last part of `TestAnHTTPSReaderPagesOverAnEarlierDiscardAcrossTheUpgrade`.
