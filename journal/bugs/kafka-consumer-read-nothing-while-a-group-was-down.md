# A Kafka consumer that joined while one group was down read nothing

- **Found by:** reading the code, by a model.
- **How it showed:** stock clients got no record of the groups that were running, until the other was back.
- **Cause:** a client reads no partition until it has the offsets of all that it was assigned. Any made-up offset would skip or repeat records.
- **Fix:** the coordinator takes a silent group's partitions out of new assignments, and rebalances when it is back. Each group must first answer or be silent for 3 s, since kcat ends if it cannot read its offsets. The coordinator also rebalances if a member cannot read the offsets of a group that has since fallen silent.
- **Test:** `TestStockKafkaGroupsThatJoinWhileOneGroupIsDownReadTheOthers`.
