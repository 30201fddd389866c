# A replica that was heard and useless was never rebuilt

- **Found by:** an independent test, by a model.
- **How it showed:** With a free spare, the group stayed at a margin of 0 while a replica's disk hung, or while only a clone of it ran. A replica that returned after all its peers had been rebuilt refused them all, and was held as a fault of the network.
- **Cause:** Healing went by silence.
- **Fix:** A replica is also due once it has been heard for the delay, and at least 15 s, while it was no member or its disk had stalled, and its synced and applied log stood still. Every replica counts that time, so a change of primary does not begin it again. Such a replica goes first, since no other spare may take over while it is out of step and not fenced. An edge's word that it reaches a replica no longer holds it if all the replicas that work run on spares.
- **Rejected:** Rebuilding a member that only lags. In an overload that would add a copy to the load.
- **Cost:** A replica whose own recovery shows no gain for so long races a spare. If it wins, the spare is free again.
- **What remained:** Unless it was fenced, it held up a rebuild that began before it was due. With [proof of work](../proof-of-work.md) it is always fenced.
- **Test:** `TestHealingRebuildsAReplicaWhoseDiskHangsBeforeOneThatIsLost`, `TestHealingRebuildsAReplicaThatIsHeardAndNeverRejoins`, `TestHealingRebuildsAReplicaThatCanBelieveNoneOfItsPeers`, `TestHealingLeavesAReplicaAloneWhoseDiskStallsOften`, `TestAReplicaWhoseDiskHangsIsRebuiltOnASpareWithRoom`.
