# A backup that had the lost history did not expose a rollback

**Found by** reading the code, by a model. That a rollback of all machines goes unnoticed was a known issue.

**How it showed.** Every machine was put back to a snapshot. The cluster served as after a power cut, without the later writes and revocations. The backup, which had them, began another chain, and replaced its names and revocations with the old ones.

**Cause.** Only an edge could bring the proof that stops a group.

**Fix.** After the log has skipped numbers, the backup tells the primary the last number that it has copied, before it stores anything. If the log has skipped that number, the group stops and offers its two remedies.

**What remains.** With no edge, backup or reader that outlived the snapshot, the restarted machines are in the very state that a power cut at that moment would have left. No program can tell the two apart.

An independent test then showed that the lost numbers can lie beyond the skip, after a cold start with slow clocks. A confirmed primary now also stops for a number beyond its log.

An operator may confirm such disks all the same. A following backup then gives the group the revocations that it has lost, from its own memory.
One that has restarted takes them from the store. Whoever can write there must not be able to revoke credentials, so it believes only a list that an operator of this cluster has signed, who is not revoked. A file in the backup's own folder would have been put back with the other machines.
The backup has no key for an encrypted store, so there the list needs a key of its own. One from the operator's credential alone was lost whenever the backup restarted from another folder.

| option | |
|---|---|
| Refuse `start --disks-are-current` once a backup has proved the loss | That takes one of the two remedies away, and a salvage from the same disks would lack the revocations too. |
| Sign the list, and do not encrypt it | Whoever reads the store could test which names are revoked. |
| **A secret in the group's log, which any operator may ask for** | Chosen. The backup's copy of that log is encrypted, so the store does not show it. The signer's own key also opens the list, for disks that are older than the secret. |

If the disks are older than the group's first backup and the operator is another too, nobody who is present has a key. The backup then says to revoke again.

**Tests.** `TestAnEncryptedBackupThatRestartsAsAnotherOperatorGivesRevocationsBack`, `TestARestartedBackupGivesARolledBackClusterItsRevocations`, `TestARestartedBackupGivesBackOnlyRevocationsThatAnOperatorHasSigned`, `TestAFollowingBackupGivesARolledBackClusterItsRevocations`, `TestABackupThatHasTheLostHistoryStopsARolledBackCluster` and `TestABackupThatIsAheadOfTheLogStopsTheCluster`.

**Checked independently, by a model:** The argument holds where no witness can be reached. A group cannot wait for its backup without limit, since that may have died in the power cut.

So the wait is bounded. After a cold start, a primary that expects a following backup takes no writes until that has given its number, or 3 s have passed. Every replica keeps that time, since an independent test showed that a successor of the first primary did not wait. See `TestAColdStartWaitsBrieflyForAFollowingBackup`.

**Cost.** Such a cluster's writes resume up to 3 s later after an outage of all replicas.
