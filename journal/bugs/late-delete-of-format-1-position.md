# In format 2, a late delete removed a position that was made anew in format 1

- **Found by:** an independent tester (a model).
- **How it showed:** A delete waited at a frozen edge of 0.2.0 through the switch to format 2, and removed the position that had been made meanwhile.
- **Cause:** Format 1 does not record when a position was made.
- **Fix:** None is possible. Replicas in format 2 must decide as 0.2.0 does, or they would diverge from it. An edge of 0.2.0 is refused from format 3 on, and this version's edges never work in format 1.
- **Test:** `TestALateDeleteSparesAPositionMadeAnewInFormat1` in `internal/replica/broker`, which was expected to fail.
- **Cost:** None.

**Since 0.5.0.** It can no longer happen: no node works beside 0.2.0, and no client is served in format 2. The test is deleted.
