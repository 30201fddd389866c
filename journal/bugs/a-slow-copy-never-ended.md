# A copy that barely gained on the log never ended

- **Found by:** the simulator, once a change elsewhere had shifted the run of `TestAMoveInABusyGroupStaysWithinTheBudget/26ms`.
- **How it showed:** The link carried 1.19 times what the log grew by. The copy came to within 90 entries of its source, and was never level.
- **Cause:** A copy started its node only when it was level, and until then could trim only behind a checkpoint of its source's. So it fetched one each time that the log was replaced, which cost what it had gained.
  It also took the oldest records first, which its source was about to release. So it began a whole retained log behind.
- **Fix:** No step waits to be level. Old records get the time that the new entries leave, so that step ends by the time that the source has replaced its log. New entries are copied only while the distance shrinks by a quarter with each pass.
  After a second checkpoint the node starts, writes its own, and copies the rest.
- **Second cause:** A source kept nothing for a copy. In a group that retained almost no log, the entries after each checkpoint were gone before they were asked for, and 5 of 16 moves never ended.
  A source now lends a copy its checkpoint and its log, as it does a backup, while its disk can spare the room. All 16 end, within 13 s: `TestAMoveEndsThoughItsGroupRetainsAlmostNoLog`. A source without that room is [still open](backup-chases-checkpoints.md).
- **Third cause,** found by an independent test, by a model: After its second checkpoint the copy still took all old records first, and its source released the new ones meanwhile. With 100,000 gateways, a budget of 128 MiB and a link of 1.2 times the log's growth, a real move had not ended after 220 s. With the loan it took 196 s.
  New entries now come first there too, and that move took 108 s, in one run. `TestASlowCopyDoesNotFallOffTheLogAfterItsSecondCheckpoint` takes 7 s, and 19 before.
- **Found while fixing:** That node took its folder 1,300 bytes past a budget of 256 KiB, since nothing counted the summary. Spare segments and the reserve now make way for it.
- **Test:** `TestAMoveEndsThoughItsLinkCarriesLittleMoreThanTheLogGrows`, and two planted bugs.

| distance | link, over the log's growth | seconds to the take-over, in six runs |
|---|---|---|
| 5 ms | over 2 | 1.1 to 1.2 |
| 26 ms | 1.19 | 7 to 9; before, 24 or never |
| 29 ms | 1.07 | 10 to 19 |
| 30 ms | 1.03 | 13 to 27 |
| 32 ms | 0.97 | over 38 |

With the loan, moves at 29 ms take 14 to 17 s, and 29 to 39 s if old records come first.
The ratios are worked out from the first measured one. A link that carries less than the log grows could not keep a backup up to date either, so such a copy ends only when the writes ease.

- **Cost:** The node starts sooner, so it fetches some entries that it used to find on its disk. A copy that turns between the two ends drops up to eight pieces each time. Released log can stay on a source until 30 s after a copy's last request.
