# A KafkaJS group that resets to the earliest offset looped at a discard

- **Found by:** an independent test, by a model.
- **How it showed:** with three edges, three groups of four got their old records over 1,000 times, and never the new ones.
- **Cause:** KafkaJS resets by committing -2. The coordinator noted in its own memory that the loss was accepted, and the edge that led the partition knew nothing of it.
- **Fix:** [a group's readers are not refused](../kafka-groups-and-losses.md), and the log says who they are.
- **Test:** `TestStockKafkaGroupsGetAllThatRemainsAfterALoss`, on three edges.
