# A listener with nothing unread showed a large lag

- **Found by:** an independent tester (a model).
- **How it showed:** After 20,000 records on another prefix, `consumers` gave a listening gateway a lag of about 21,000, as it would a stuck one.
- **Cause:** The lag ran from the position to the newest record of any topic.
- **Fix:** If the ledger knows of no later record of the prefix, the lag runs from where the ledger has been swept to.
- **Test:** `TestAPositionWithNothingUnreadHasNoLag` in `internal/replica/broker`.
- **Cost:** None.
