# Open: Kafka clients lack records that only the child of a salvaged group has

- **Found by:** an independent test, by a model.
- **How it showed:** Group 0 was split, and then salvaged from an older disk. A consumer group never got 50 of the 260 readings that `consume` printed, and had no error.
- **Cause:** Records from before a split are in the parent's partitions, and the salvage has lost those after its disk's end. The new group still has its own gateways' records of that time, and serves them to other readers. Its partitions begin at the split.
- **Fix:** None was built. Two were considered.
  Beginning the child's partitions at the parent's new end helps only a consumer group that has not read them, and they are served all through the parent's outage.
  Serving that stretch in the parent's partitions from the child's log needs a hold across groups, since the position in the child passes it at the first fetch.
- **Left to try:** have the salvage take the parent's missing log from the child's disks.
- **Test:** `TestKafkaServesTheRecordsThatOnlyTheChildOfASalvagedGroupHas` is expected to fail.
