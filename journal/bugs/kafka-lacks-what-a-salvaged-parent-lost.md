# Kafka clients lacked records that only the child of a salvaged group has

- **Found by:** an independent test, by a model.
- **How it showed:** Group 0 was split, and then salvaged from an older disk. A consumer group never got 50 of the 260 readings that `consume` printed, and had no error.
- **Cause:** Records from before a split are in the parent's partitions, and the salvage has lost those after its disk's end. The new group still has its own gateways' records of that time, and serves them to other readers. Its partitions begin at the split.
- **Fix:** A stream that comes to a split asks whether the parent's log has skipped that number. If so, it reads the skipped stretch from every group that descends from that split, and merges their gateways' records into the parent's partition (`kafkadoor/splice.go`).
  Searches use the same streams, so a seek by time finds those records, and a commit that would pass them unfetched is refused. The rule goes by the skip alone, so it is the same after a restore or a promotion, and for clients without a group. No logged command has changed.
  A position cannot rest at a skipped number. So a commit after the last such record is raised to where the partition goes on, and one among them goes back to the first.
- **Not chosen:**
  - Beginning the child's partitions at the parent's new end helps only a consumer group that has not read them. It also gives a record a second partition, and the manual's program tells repeats by partition and offset.
  - Having the salvage take the missing log from the child's disks would need those disks, or a new way to copy from running replicas. It would not help a restore.
- **What failed:** Reading the parent from a skipped number under the last shared view. A view ends where the next begins, so that place is refused too.
- **Cost:** Each stream asks two more questions as it passes a split, and so does each commit of an offset from before one. Spliced records come 64 KiB at a time, and wait while the new group is down.
- **Test:** `TestKafkaServesTheRecordsThatOnlyTheChildOfASalvagedGroupHas` and `TestKafkaMergesTheRecordsOfAllGroupsThatDescendFromASalvagedOne`. The independent test's script now gets all 260. No test has a restore or promotion in which only the child has such records.
- **What followed:** [The child could delete those records too soon](kafka-position-passed-a-split-too-soon.md), and [the salvaged disk's last entries could hide them](kafka-served-a-salvaged-parents-record-for-its-childs.md).
