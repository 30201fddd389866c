# Two copies of the manual's exactly-once consumer stored every record twice

Fixed, in the manual and the example.

- **How it showed:** The manual's three steps were followed, the program was started twice, and 1,000 records became 2,000 rows with no error.
- **Cause:** Each copy read the cursor once, and then stored its own batches and cursors whatever the other had done.
- **Fix:** A copy writes a random owner beside the cursor when it starts, and each transaction requires that owner.
- **Tests:** `TestTheManualsExactlyOnceConsumerIsSafeWhenCopiesOverlap` runs the manual's own program, and `TestANewerCopyOfTheConsumerStopsTheOlderOne` the example.

| option | why not |
|---|---|
| The cluster fences the older reader of any name, as it does for a share | The older copy may already hold a batch, and stores it before it hears. Only the database can refuse that. It would also stop programs that share a name on purpose. |
| `UPDATE … WHERE cursor = previous` | It is safe, but either copy may lose. A deployment wants the newer one to stay. |
