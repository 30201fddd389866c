# The earliest Kafka offset passed an offset that had lost nothing

- **Found by:** an independent test, by a model.
- **How it showed:** Sarama refused an offset that it had stored before the partition's first record.
- **Cause:** the earliest offset was the first record's, lowered to the log's floor. A floor of 0 was left out, and the floor also rises for other topics.
- **Fix:** it is lowered to the prefix's last released record, or to the start of the log.
- **Test:** `TestTheEarliestKafkaOffsetPassesNoOffsetThatHasLostNothing`.
