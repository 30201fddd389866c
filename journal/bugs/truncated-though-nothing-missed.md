# A reader that missed nothing was told that it had

- **Found by:** a review of the journal (a model), and then scripts on real processes.
- **How it showed:** A reader with a number of its own was stopped after a wider prefix was deleted, after an age limit on a busy cluster, and in a new position of a credential that had deleted another.
- **Cause:** In the first two the cluster no longer has the number of the last released record, and errs towards an error. In the third, the reader sends what a reader of the deleted position would.
- **Fix:** The third case went with [the cursor](../one-cursor.md). The first two cannot be exact: the cluster would keep a number for every topic that was ever deleted and for every gap within a topic, without bound, and to err the other way would skip records. So each number in the ledger now says whether it is a real record's, and a reader is told "may have missed" unless one that is real proves its loss.
- **Test:** `TestAReaderOfADeletedTopicIsToldThatItMayHaveMissedRecords` and `TestAReaderPassesJustTheLossesThatItHasAccepted` in `internal/replica/broker`.
- **Cost:** None.
