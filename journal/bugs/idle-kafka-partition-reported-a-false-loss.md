# An idle Kafka partition reported a false loss

- **Found by:** reading the code, by a model.
- **How it showed:** a group stopped within 5 s of its last record. An age limit then dropped that record, and another partition's position was called `truncated`.
- **Cause:** a position holds its whole prefix, and an idle partition's rose only every 5 s.
- **Fix:** when a commit leaves nothing uncommitted, the log lists the partitions that are behind. The edge searches them, and moves them on before it answers.
- **Test:** `TestAKafkaGroupThatHasReadEverythingLosesNothingToAnAgeLimit`.
- **Cost:** such a commit waits for a read of each idle partition, and for one more command.
