# A new name that commits before its first read is not told *released*

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Under an age limit, 74 of 170 new Python consumers that called `commit(0)` before their first read began after released records without the word. The records had gone before the name was made.
- **Cause:** A replica says *released* to a position that has a waiver. A new position can start at or above its waiver's end, and then any advance takes the waiver away, even one that moves nothing: see `advanceConsumer`.
- **Fix:** None yet. Sending the first read [to a replica](feed-hides-released-from-new-name.md) does not help, since the replica no longer knows. Keeping the waiver when an advance moves nothing should, but was not tried: waivers are replicated state, so replicas that differ in that rule would write different checkpoints.
- **Test:** `TestANewPositionThatIsCommittedBeforeItsFirstReadIsToldReleased` in `internal/replica/broker`, which is expected to fail.
- **Cost:** None.
