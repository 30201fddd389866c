# An agreement to skip from format 4 covered later losses

**Found by** reading the code, by a model.

**How it showed.** A reader with a marked cursor or a position of format 4 was told *released* of a later discard, and went on.

**Cause.** Format 4 stored no date with such an agreement. The upgrade took it to cover every loss before the switch.

**Fix.** After the switch it covers none that could be later. The reader is `truncated` once, and gets a dated place. Logs that went from format 4 to 5 replay as before.

The first fix withdrew every position's agreement. The simulator then found named readers that were `truncated` by releases from before they began. A position holds its records against all but a limit or a discard, so it now loses its agreement only if a deleted topic's records may lie ahead of it. A discard that deleted no topic, because each was written to meanwhile, leaves no such trace.

While a cluster is still in format 4 this cannot be done, since its checkpoints and answers have no room for a date.

**Tests.** `TestAMarkedCursorPassesNoLossOnceLossesHaveDates`, `TestAWaiverDoesNotCoverALaterDiscardAfterTheUpgrade`, `TestAWaiverStillCoversEarlierReleasesAfterTheUpgrade`.

**Cost.** A reader that is among lost records at the switch must agree to skip them again. That needless `truncated` is an open bug: `TestAPositionOfFormat4PassesADiscardFromBeforeItWasMade`. Once a discard is swept, format 4 no longer says whether it came before a position or after.
