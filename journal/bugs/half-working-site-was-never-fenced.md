# A site that half worked was never fenced

- **Found by:** an independent test, by a model.
- **How it showed:** A site's two replicas lost their large packets, or their disks hung. One restart at another site then stopped all writes until the site was mended, for 32 to 67 s in four runs. After a clean cut it cost 0.5 s.
- **Cause:** [Fences](../fences.md) went by silence, and these replicas still sent beats. The restarted replica needed their acknowledgements to be admitted.
- **Fix:** A replica that is heard also counts as absent while its disk has stalled, or while its log stands still behind the commit point and no sound path leads to it (`fencer.lame`). Only the time of a fence changes, on which no write's safety depends. Progress does: see [the cost](#the-cost).
  A fenced replica asks to rejoin only once its disk answers and a full-size probe has reached it. Until such a probe it says that it does not hear that peer, so a cold start does not take it back either.
- **Tests:** `TestAGroupResumesWithoutASiteThatBeatsAndStoresNothing`, three new cases of `TestOnlyReplicasThatAWorkingGroupMissesAreFenced`, and seven planted bugs. With the tester's script on real processes, writes stopped for 0.2 to 0.5 s, on a busy machine.

## What failed

| design | outcome |
|---|---|
| Count a replica while its path has stalled | It passed in the simulator, and fenced hung disks on real processes, but not lost packets. Each new connection passes small messages before its first large one, which reset the count. The story's fence had come sooner than a connection is replaced. |
| Let a fenced replica rejoin as before | It asks at the primary's next beat, and the entry that admits it ends its excuse. |
| Hold back only its request to rejoin | A restarted peer's path is not stalled for its first 0.6 s. The cold start that followed the restart then took the replica back. |

## The cost

A review found both of these in the simulator, with fences after 10 s.

- Two disks hang for 15 s, and a third replica dies after 14. Before the fix, the group resumed when the disks did. Now it waits for the third replica or an operator, as after a clean cut.
- The count runs on while nothing can commit. After a stall of 15 s that three or five disks share, two that recover 100 ms later than the rest are fenced at once. They rejoin by themselves.

[Proof of work](../proof-of-work.md) has since replaced this rule. A restart before the fence can still stop the group, and `status` then names the command.
