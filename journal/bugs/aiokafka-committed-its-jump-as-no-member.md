# aiokafka committed past unread records, as no member

- **Found by:** a run of stock clients through discards and the deaths of edges, by a model.
- **How it showed:** one of four groups of a credential never got 70 of 571 records.
- **Cause:** its edge died between the error at a loss and the reset, so it went to the end. aiokafka then commits without a member's id before it rejoins, and only members' commits were [fenced](../kafka-groups-and-losses.md).
- **Fix:** the log notes whether a group had members when its offsets were last read. If so, a commit without a member cannot pass a refusal whose client has not come back.
- **Test:** `TestAKafkaGroupThatLosesItsEdgeBeforeItsResetGoesBackToItsOffsets`.
