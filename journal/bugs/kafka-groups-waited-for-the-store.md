# A Kafka group that had read everything waited for the store

- **Found by:** an independent test, by a model.
- **How it showed:** With the archive's store away, restarted groups of kafka-go and Sarama got none of 200 new readings in 45 s.
- **Cause:** Those libraries ask for the earliest offset whenever they take a partition. The edge found that by reading the oldest record, which another consumer's backlog kept in the archive.
- **Fix:** A search for the earliest offset ends once the edge has given up on an archived record, as it already did at a damaged one. It answers with the place that it had reached, which accepts the losses so far. Answering without any search would have changed the offset in every cluster.
- **Test:** `TestKafkaClientsGetTheEarliestOffsetWhileTheStoreIsAway`.
- **Cost:** While the store is away, that request takes two seconds, and its offset can be lower than before.
