# A discard made a Kafka group skip other gateways' records

- **Found by:** an independent test, by a model.
- **How it showed:** one record was discarded while a kcat group was stopped. The group never got the 100 records after it. Beside a second group of its credential its commit succeeded, and the cluster deleted them.
- **Cause:** the door answered a fetch over any hole with `OFFSET_OUT_OF_RANGE`, and the client went to the end. After an age limit, Sarama did the same on finding its offset below the earliest.
- **Fix:** [a client's reset leads back to where it stood](../kafka-groups-and-losses.md), and the group's position records the loss. The earliest offset is never above a group's.
- **Test:** `TestStockKafkaGroupsGetAllThatRemainsAfterALoss`, `TestStockKafkaGroupsPassManyLossesInManyPartitions`.
- **Cost:** format 6.
