# Two movers waited for each other

- **Found by:** an independent tester (a model).
- **How it showed:** The old machine of one of two movers died. The other kept the turn, and waited for the dead one. Two whose old machines were both dead, or both out of room, waited too.
- **Cause:** The primary gave the turn before it checked the other replicas, and that check made no exception.
- **Fix:** The turn goes only to a mover that has passed the check. One whose old machine is out of step need not wait for others in that state whose movers are ready too, if a majority is in step. The second still waits until the first has rejoined.
- **Test:** `TestAMoverThatMustWaitLetsTheOneWhoseOldMachineDiedGoFirst` and `TestTwoMoversWhoseOldMachinesDiedDoNotWaitForEachOther`.
- **Cost:** None.
