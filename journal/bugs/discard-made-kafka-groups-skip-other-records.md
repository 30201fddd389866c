# A discard made a Kafka group skip other gateways' records

- **Found by:** an independent test, by a model.
- **How it showed:** one record was discarded while a kcat group was stopped. The group never got the 100 records after it. Beside a second group of its credential its commit succeeded, and the cluster deleted them.
- **Cause:** the door answered a fetch over any hole with `OFFSET_OUT_OF_RANGE`, and the client went to the end. After an age limit, Sarama did the same on finding its offset below the earliest.
- **Fix:** [a group's readers pass over losses](../kafka-groups-and-losses.md), and the group's position records that. Their earliest offset is never above the group's.
- **Test:** `TestStockKafkaGroupsGetAllThatRemainsAfterALoss`, `TestStockKafkaGroupsPassManyLossesInManyPartitions`.
- **Also:** a client that assigns its own partitions stops being a reader when it hangs up on its coordinator, and so still skipped. It now gets [an error that causes no jump](../kafka-groups-and-losses.md#an-error-that-causes-no-jump): `TestAKafkaReaderThatHangsUpOnItsCoordinatorIsNotSentToTheEnd`.
- **Cost:** format 6.
