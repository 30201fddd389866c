# A Kafka client is told of another partition's loss

- **Found by:** reading the code, by a model.
- **How it showed:** a client that keeps its own offsets gets `OFFSET_OUT_OF_RANGE` in a partition that has lost nothing.
- **Cause:** the ledger of released records knows their topics, but not their gateways, which decide the partition.
- **Fix:** none yet. A released record is in no file, so only the ledger could know. It would need the last released number of each share of each topic, for any count of shares that is added later. A client that resets to the earliest offset loses nothing by the error.
  One that may be in a group gets `CORRUPT_MESSAGE` instead, unless a group's position covers its offset. So a member that commits nothing can get a needless exception for an idle partition whenever it starts.
- **Test:** `TestAKafkaClientIsToldOfALossAnywhereInItsPrefixAndGoesOnFromTheEarliestOffset`.
