# A Kafka group that sought back over a loss skipped unread records

- **Found by:** an independent test, by a model.
- **How it showed:** kcat sought back over a record that had been discarded after it read it. It went to the end, and beside a second group committed past 100 unread records.
- **Cause:** only a reader at its group's offsets passed over losses.
- **Fix:** so does one that has gone back, and the position records the loss.
- **Test:** `TestAKafkaReaderThatSeeksBackOverALossIsNotSentToTheEnd`.
