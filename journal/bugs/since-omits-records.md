# After clocks were corrected, `since` left out records that were not older

- **Found by:** an independent tester (a model).
- **How it showed:** A read from a record's own time gave nothing, with no error.
- **Cause:** The search passed over a stretch of the log that had been dated ahead, by design. Records that were older by their date were also dropped after the first one, but only within the first answer.
- **Fix:** `since` finds the first record that is not older, in the log and among kept records, and leaves out nothing after it. `expectRightDate` required the old behaviour. It now compares the answer with the whole log.
- **Test:** `TestAReadFromATimeFindsRecordsThatWereDatedAhead` in `internal/lab/sim`.
- **Cost:** While the log holds records that were dated ahead, a read from an earlier time begins at them.
