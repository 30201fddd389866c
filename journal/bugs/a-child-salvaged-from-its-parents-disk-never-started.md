# A split's child that was salvaged from its parent's disk never started

**Found by** an independent test, by a model.

**How it showed.** A split's new machines died at the fork. `salvage` made the new group from a disk of the parent, and succeeded. All its replicas then exited, saying that their data was of group 0.

**Cause.** A log that ends at the fork's number was taken for either side's. But the entry after the fork decides the side, even if it has no number.

**Fix.** The salvage ends the log at the fork, if only entries without numbers follow and they are the other side's. It refuses a disk that is still of another group after the seam, as with a checkpoint from after the fork.

**Test.** `TestALogThatEndsAtAForkCanBeSalvagedAsEitherSide`.
