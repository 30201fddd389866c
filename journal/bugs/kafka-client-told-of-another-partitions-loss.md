# A Kafka client is told of another partition's loss

- **Found by:** reading the code, by a model.
- **How it showed:** a client that keeps its own offsets gets `OFFSET_OUT_OF_RANGE` in a partition that has lost nothing.
- **Cause:** the ledger of released records knows their topics, but not their gateways, which decide the partition.
- **Fix:** in format 8 the ledger notes 16 bits of the name of each topic's gateway, which place it in a share of any count. A read of a share passes over the topics that another share's gateway alone has written. Only the first 16,383 topics are noted: a search looks at no more, and a larger fleet has no idle partition.
- **Not chosen:** a field in every topic, which would take 80 MB with ten million. The last commit number of each share, which shows nothing once an idle partition has had a new record.
- **Still open:** the needless error remains for a topic that several shares' gateways write, one that has been deleted, one beyond that number, and records from before the switch. `consumers` still judges a position by its whole prefix.
  No bounded table ends it for all: two pasts that differ only in which gateway wrote a released record must leave different states, for each topic and each share of any later count. A larger table would end it for more, and has not been built.
- **Test:** `TestAKafkaPartitionIsToldOfItsOwnLossesAndNotOfAnothersTopic`. The simulator catches a planted bug that leaves out a share's own topics.
- **Cost:** a hash of the name for each write, which was not measured; up to 64 KiB of memory, and 48 KiB in a checkpoint.
- **At first it was taken out again,** since the move in `TestAMoveInABusyGroupStaysWithinTheBudget` then never ended. That was a stall of the move itself, which has been fixed.
