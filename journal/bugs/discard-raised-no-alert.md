# A discard stopped a consumer and raised no alert

- **Found by:** an independent test, by a model.
- **How it showed:** After `topics --delete --discard` of an unread record, a named `consume` failed as `truncated`. Its three metrics were 0, and `consumers` showed no lag and no note, though that note and the alert both speak of discards.
- **Cause:** A replica looked for a position's losses only if an age or size limit had passed it.
- **Fix:** It also looks if a discard is later than the position.
- **Test:** `TestADiscardMarksOnlyTheConsumersThatItStops`.
- **Cost:** One search for each listed position that is older than the last discard. A topic that is written to during its discard was not tried. By the code, its loss shows only once the sweep has reached it.
