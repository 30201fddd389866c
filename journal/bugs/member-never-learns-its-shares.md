# A member of a shared subscription never learned its shares, and the disk stayed full

- **Found by:** the simulator: `-moves`, seed 200013550 at `f100ea50`.
- **How it showed:** No write was taken for two minutes after the faults had ended. Both members were connected, and three of the eight shares were read by neither.
- **Cause:** A member learns its shares from the answer to a check. The log had given it those three, and it had not heard. On a full disk a check that would change nothing
  is answered without the log, and that answer did not list the shares. The unread records then kept the disk full.
- **Fix:** Both kinds of answer list them.
- **Test:** `TestAMemberThatMissedAnAnswerLearnsItsSharesOnAFullDisk` in `internal/replica/broker`, which fails without the fix. The seed passes too.

## Two more stalls of MQTT readers on a full disk

| seed | cause | fix | test, which fails without it |
|---|---|---|---|
| `-focus any,any,any` 200156480 at `fc94d86c` | A third member joined, so each check of the others needed the log. Their credential's allowance was used up, and no record is sent before a check has passed. The allowance would have been renewed, after minutes. | A check that is not logged is answered with the shares as they stand, unless the member is to lose one at once. | `TestAMemberReadsOnWhileANewDealWaitsForRoom` |
| `-focus any` 200171440 at `733c4733` | A gateway gave up three filters and took one up again. That one's position held the log, and was not opened until the other two were deleted, which the full disk put off for good. | Once a deletion has been put off, a subscription waits only for the deletion of its own position. | `TestALeftoverThatMustWaitKeepsNoOtherFiltersPositionClosed` |
