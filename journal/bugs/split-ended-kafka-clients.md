# A split ended kcat and KafkaJS consumers

- **Found by:** an independent test, by a model.
- **How it showed:** kcat ended with "All broker connections are down", and KafkaJS with "Failed to find group coordinator".
- **Cause:** every edge closed every Kafka connection at its next request, so that clients would look for the new partitions.
- **Fix:** connections stay open, and one fetch on each gets `NOT_LEADER_OR_FOLLOWER`. That and the rebalance are repeated after 10 s, since a client may first ask an edge that has not heard of the split.
- **Test:** `TestStockKafkaGroupsFindTheNewPartitionsOfASplit`.
- **Cost:** a second rebalance.
