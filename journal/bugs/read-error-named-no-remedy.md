# A replica with an unreadable sector named no remedy

- **Found by:** an independent tester (a model).
- **How it showed:** One sector of a log gave `EIO`. The replica stopped, as it is meant to, and failed at every restart with only "input/output error". The manual said to start a damaged disk with whatever is left in `data/`, which does not work here.
- **Cause:** Neither covered a read that the device refuses.
- **Fix:** The error and the manual say to move `data/` aside and start with an empty one.
- **Not done:** Taking such a sector for damage, and mending it from a peer. Opening records damage for good and deletes a bad checkpoint, so a passing fault of storage that three replicas share would leave too few whole disks to start. A stop changes nothing, and a restart gets over it.
- **Test:** `TestFailedSyncStopsTheReplica` in `test` checks the advice, for the same error from a sync.
- **Cost:** None. One bad sector still needs an operator, and a new copy of the whole log.
