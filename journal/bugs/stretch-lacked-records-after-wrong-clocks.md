# After wrong clocks, a read of a stretch of time lacked records in silence

- **Found by:** an independent test, by a model, in two ways. `consume --since --until` succeeded in both.
- **How it showed:**
  1. The clocks had once been fast, and one record of the stretch was discarded. It printed 1 of the 100 that remained.
  2. The stretch was released, and the log's floor lay in a time of slow clocks. It printed nothing.
- **Cause:** Both took the dates to rise along the log. The first took a record that was dated ahead for the stretch's end. The second took an old date above the floor for proof that all below it was older still.
- **Fix:** Only a record after the date's last fall ends a stretch. A reader is told of released records if the date fell, below the floor, from a time that it wants.
- **Tests:** `TestARecordThatWasDatedAheadExcusesNoLossInASpan`, `TestAReadFromATimeIsToldOfReleasedRecordsFromBeforeTheClocksWereSlow`.
