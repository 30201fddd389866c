# A Kafka client is told of another partition's loss

- **Found by:** reading the code, by a model.
- **How it showed:** a client that keeps its own offsets gets `OFFSET_OUT_OF_RANGE` in a partition that has lost nothing.
- **Cause:** the ledger of released records knows their topics, but not their gateways, which decide the partition.
- **Fix:** none yet. A released record is in no file, so only the ledger could know. It would need the last released number of each share of each topic, for any count of shares that is added later. A client that resets to the earliest offset loses nothing by the error.
  One that may be in a group gets `CORRUPT_MESSAGE` instead, unless a group's position covers its offset. So a member that commits nothing can get a needless exception for an idle partition whenever it starts.
- **Test:** `TestAKafkaClientIsToldOfALossAnywhereInItsPrefixAndGoesOnFromTheEarliestOffset`.

## An attempt that was left out of 0.8.0

The ledger noted 16 bits of the name of each topic's gateway, for the first 16,383 topics, in a new section of the checkpoint. A read of a share then passed over the topics that another share's gateway alone had written. On real processes an idle partition was no longer told of another's loss, and the simulator's seeds passed. It did nothing for a topic of several gateways, or a deleted one.

With it, the move in `TestAMoveInABusyGroupStaysWithinTheBudget` did not end within its 40 s at a distance of 26 ms. That was not traced. The change adds only a few bytes to that story's checkpoints, so the move may be on the edge of failing without it. The fix can be tried again once that is understood.
