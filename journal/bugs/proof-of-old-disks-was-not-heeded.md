# A group served from old disks while its own replicas had the proof

- **Found by:** an independent test, by a model.
- **How it showed:** Two ways, both with more old disks than P9 allows. Three disks went back to the time of a fence, and started before the two current replicas had connected, 60 ms away. Those two exited, and the group served without an acknowledged write. Or all disks went back, and the one edge that knew reached only the backups: `status` said `STOPPED`, while the primary acknowledged writes.
- **Cause:** Only the primary could log a proof, and nothing carried one to it. A replica that found a fork stopped itself and told nobody. A cold start went without an excused replica at once.
- **Fix:** [A replica repeats any proof to its peers](../replaced-histories.md#proof-of-old-disks) until the log has it, and one that has found a fork exits only then. A backup's beat shows a fork as well as the primary's. A cold start in which no replica has kept running gives excused replicas 2 s to connect.
- **Cost:** After a power cut, a group whose fenced replicas stay away starts 2 s later. A replica of a lost history that returns now stops the group until an operator decides, unless the disks have been confirmed since.
- **Test:** `TestAClusterThatWasPutBackStops` and the seeds, with three planted bugs; `TestColdStartGivesExcusedReplicasTimeToConnect`; `TestAReplicaThatHasTheLostHistoryStopsTheCluster`.
