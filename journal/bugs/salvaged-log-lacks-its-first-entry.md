# After a salvage, a replica asked for a first entry that nobody had

- **Found by:** the simulator.
- **How it showed:** One replica of three was still "fetching retained entries 1 to 6" two minutes after a salvage. With real processes, one flipped bit in the survivor's first entry leaves the replicas short of whole.
- **Cause:** The missing entry had no commit numbers, so the salvage saw no hole to bridge. But a replica needs every entry until its floor has moved.
- **Fix:** With a floor of 0, the salvage bridges any hole, and so moves the floor.
- **Test:** `TestEveryReplicaJoinsAfterASalvageOfALogWithoutItsFirstEntry`.
- **Cost:** As at any hole, the first records are released if all their consumers have read them. Letting replicas excuse entries without numbers would avoid that, but one that lacks an entry cannot tell whether it had any.
