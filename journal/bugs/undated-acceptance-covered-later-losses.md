# An agreement to skip from format 4 covered later losses

**Found by** reading the code, by a model.

**How it showed.** A reader with a marked cursor or a position of format 4 was told *released* of a later discard, and went on.

**Cause.** Format 4 stored no date with such an agreement. The upgrade took it to cover every loss before the switch.

**Fix.** After the switch it covers none that could be later. The reader is `truncated` once, and gets a dated place. Logs that went from format 4 to 5 replay as before.

The first fix withdrew every position's agreement. The simulator then found named readers that were `truncated` by releases from before they began. A position holds its records against all but a limit or a discard, so it now loses its agreement only if a deleted topic's records may lie ahead of it. A discard that deleted no topic, because each was written to meanwhile, leaves no such trace.

Format 4 has no room for a date, so a cluster no longer serves in it, and the simulator's oracle has no excuse for it. The agreement is withdrawn on entering format 6, which also covers a position that 0.5.0 took to format 5.

**Still open.** Take two runs of 0.4.0, in which a topic has a record below the position's waiver, and is written to again while its discard is on the way. In one the discard comes before the position is made, and in the other after. Once it is swept, both leave the same waiver and the same ledger.
So either one reader is stopped needlessly, or the other is told only *released*. The second is chosen, since plain releases look the same and are common: `TestAWaiverDoesNotCoverALaterDiscardThatLeftItsTopic`.

**Tests.** `TestAMarkedCursorPassesNoLossOnceLossesHaveDates`, `TestAWaiverDoesNotCoverALaterDiscardAfterTheUpgrade`, `TestAWaiverStillCoversEarlierReleasesAfterTheUpgrade`.

**Cost.** A reader that is among lost records at the switch must agree to skip them again. That needless `truncated` is an open bug: `TestAPositionOfFormat4PassesADiscardFromBeforeItWasMade`. Once a discard is swept, format 4 no longer says whether it came before a position or after.

**Checked independently, by a model:** The two runs look alike, but that does not force a reader past a loss. `truncated` with *may have missed* is true in both, and the guarantees allow it where the cluster is unsure. So this is a choice, and no limit.
Left to try: withdraw every undated agreement that still has lost records ahead of it, as the first fix did. That costs some readers of 0.4.0 one needless stop.
