# A Kafka group that sought back over a loss skipped unread records

- **Found by:** an independent test, by a model. 0.5.0 has it too.
- **How it showed:** kcat sought back over a record that had been discarded after it read it. It went to the end, and beside a second group of its credential committed past 100 unread records.
- **Cause:** only a fetch at a group's own offsets passed over losses. Any other got `OFFSET_OUT_OF_RANGE` and then the real end, and the second group's fetches counted for the first. A client that assigned its own partitions skipped in the same way.
- **Fix:** [a client's reset leads back to where it stood](../kafka-groups-and-losses.md). A member that loses its connection before the reset is made to rejoin.
- **Test:** `TestAKcatGroupThatSeeksBackOverALossSkipsNothing`, `TestAKafkaReaderThatSeeksBackOverALossIsNotSentToTheEnd`, `TestAKafkaGroupThatLosesItsEdgeBeforeItsResetGoesBackToItsOffsets`.
