# A consumer that was far behind stopped reading a group at a split

- **Found by:** the simulator, at one seed in 5,000, after a change to elections had shifted its runs.
- **How it showed:** "share 1/2 lacks record … of group 1", for good. The reader went on with the other groups, and reported no error. No record was skipped.
- **Cause:** From four groups on, a consumer reads no stretches, so the split set their room to 0 bytes. But it had measured before the split that it was far behind, and so began stretches that could hold nothing.
- **Fix:** No stretch begins without room.
- **Test:** `TestAConsumerThatIsFarBehindReadsOnAfterTheSplitThatEndsItsStretches`.
