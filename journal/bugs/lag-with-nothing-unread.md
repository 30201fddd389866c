# A listener with nothing unread shows a large lag (open)

- **Found by:** an independent tester (a model).
- **How it showed:** After 20,000 records on another prefix, `consumers` gives a listening gateway a lag of about 21,000, as it would a stuck one.
- **Cause:** The lag runs from the position to the newest record of any topic.
- **Fix:** One was tried and undone. It asked the ledger whether the prefix has a later record. An independent tester (a model) showed that this changed nothing with default settings, since the ledger is swept only up to the bytes that are kept. The test had set those to 0. A real fix needs a pass over the topics.
- **Test:** `TestAPositionWithNothingUnreadHasNoLag` in `internal/replica/broker`, which is expected to fail.
- **Cost:** None.
