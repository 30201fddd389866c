# A listener with nothing unread showed a large lag

- **Found by:** an independent tester (a model).
- **How it showed:** After 20,000 records on another prefix, `consumers` gave a listening gateway a lag of about 21,000, as it would a stuck one.
- **Cause:** The lag ran from the position to the newest record of any topic.
- **Fix:** The listing finds each prefix's newest record in a pass over the topics, and gives no lag to a position at or beyond it. A first fix asked the ledger, and did nothing with default settings, since the ledger is swept only up to the bytes that are kept.
- **Test:** `TestOnlyAPositionWithSomethingUnreadLags` in `internal/replica/broker`.
- **Cost:** Each page of `consumers` takes a pass over the topics, beside the goroutine that applies the log.
