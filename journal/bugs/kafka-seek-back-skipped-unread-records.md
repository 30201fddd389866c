# A Kafka group that seeks back over a loss skips unread records

- **Found by:** an independent test, by a model. 0.5.0 has it too.
- **How it showed:** kcat sought back over a record that had been discarded after it read it. It went to the end, and beside a second group of its credential committed past 100 unread records.
- **Cause:** only a reader at its group's offsets passes over losses. Any other gets `OFFSET_OUT_OF_RANGE`, and the second group's fetches count for the first. From reading: a member that starts at a given offset may never read its group's offsets, and is then no reader until it commits.
- **Fix:** a client that may be in a group gets [an error that causes no jump](../kafka-groups-and-losses.md#an-error-that-causes-no-jump), and then the records that remain. Serving it without any error [hid losses from other clients](kafka-client-behind-a-group-was-not-told-of-a-loss.md).
  The log knows only that a discard took records below its own number. So the door reads up to the group's position separately, or the group would be shown as having missed them.
- **Test:** `TestStockKafkaGroupsThatSeekOverALossSkipNothing`, `TestAKafkaReaderThatSeeksBackOverALossIsNotSentToTheEnd`.
- **Cost:** the program gets that error even with `auto.offset.reset=earliest`.
