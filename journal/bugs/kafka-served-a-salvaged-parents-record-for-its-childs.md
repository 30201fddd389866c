# Kafka served a salvaged parent's uncommitted records in place of its child's

- **Found by:** reading the code, by a model, and then reproduced on real processes.
- **How it showed:** A primary stored writes that no other replica got, and was deposed. A gateway's acknowledged writes took the same numbers, the group was split, and the parent was salvaged from that primary's disk. A consumer group got the uncommitted writes, and lacked five of the eight acknowledged ones, without an error. If the uncommitted entries reached beyond the split's number, it lacked all eight.
- **Cause:** A stream began to splice only as it passed the split, and took nothing from a child at or below its last record. And a split's number among the salvaged disk's last entries did not count as lost.
- **Fix:** Among those entries the child's log counts, since it has only committed records. The edge knows where they are, and a stream that comes to them before a split splices from there.
  It leaves out the parent's records of the gateways that moved, as other readers do, unless the child has deleted or lost that stretch.
- **Cost:** Those entries are read 64 KiB at a time, and wait while the child is down.
- **Test:** `TestKafkaServesAChildsRecordsAtNumbersThatASalvagedParentHasUsedOtherwise`.
- **Still open:** If a gateway that stayed has an uncommitted record at the number of a child's record in the same partition, Kafka clients get only the child's. The old cluster never acknowledged the other at that number, but `consume` prints it. The edge logs and counts it: `TestKafkaServesBothRecordsThatASalvagedParentAndItsChildHaveAtOneNumber`.
  If that gateway repeated the write, the repeat is among the records that the salvage has lost. Clients drop a second record at one offset, and the numbers after the skip are the new history's.
  Not tried: moving it to the next number that the partition does not use. Every read would then have to merge all those entries from their start, and the offset would differ from the commit number.
