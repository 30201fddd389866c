# A primary that mended only its first hole could stop the cluster

- **Found by:** the simulator: seed 280282425 at `62c75d1a`.
- **How it showed:** Three replicas all ran, and nothing committed in two minutes. One stayed at op 54 of 117. No entry was lost.
- **Cause:** The primary had come from a checkpoint, and lacked ops 19 to 84. The backup that had made up its quorum restarted, and held the log from op 48. Its admission needed the third replica, which needed op 55.
  Only members help a backup catch up, so that op had to come from the primary. The primary asks only for the start of its first hole. The restarted backup had released that, but only a member's release excuses an entry. The third replica had it, but its log was not proved.
- **Fix:** Any replica whose log is proved helps a backup catch up, member or not. The old rule feared a checkpoint that holds what a later view committed. A proved log has an entry that the present primary made, at or after
  its commit point, so the hash chain puts all before it in that primary's log. The Spin model needs no new step: it already lets a backup take any part of that log from anywhere.
  An earlier trial had `excused` count proved peers. It was dropped, since that rule also decides when a disk counts as whole.
- **Test:** `TestReplicasThatWaitToBeAdmittedHelpABackupCatchUp` in `internal/replica/vsr`, which withholds the primary's repairs altogether, and stopped for good without the fix. The seed passes too.
  `TestACheckpointThatIsNotLinkedToThePrimaryHelpsNoBackup` keeps the old rule's purpose.
- **Cost:** None.

## A second case

- **Found by:** seed 200032033 at `f100ea50`.
- **Cause:** The primary and one backup had both come from checkpoints. Only the third replica knew that the floor was at op 9, and it restarted, so its release excused nothing.
  The backup then asked for op 4, which nobody had, and never for op 9, by which it would have found the floor itself. It could not join, so the third could not be admitted.
- **Fix:** A replica first fetches what a proved peer still retains. What excuses an entry, and what makes a disk whole, are as they were.
- **Rejected:** A primary that remembers the excuse and passes it on. It may never have had one, since a cold start can elect a replica with holes.
- **Test:** `TestReplicasWithHolesFindTheFloorThoughNoMemberKnowsIt`, which stopped for good without the fix.
