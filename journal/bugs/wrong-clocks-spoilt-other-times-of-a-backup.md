# Wrong clocks spoilt a backup's other times

- **Found by:** an independent test, by a model, in two ways. The commands succeeded in both.
- **How it showed:**
  1. The clocks had been an hour fast. For the next hour, a replay had no records, and `restore --until` ended before the wrong clocks.
  2. A base was copied while the clocks were slow. A replay of an earlier time had no records, a restore gave a later state, and `--keep` deleted records that were a minute old.
- **Cause:** The catalog took dates to rise along the log.
- **Fix:** Each chain lists the stretches in which the date rises, and their leaps. A time belongs to the first in which it really went by. Restores, replays and pruning go by that stretch's entries. So does whether a restore has a split's new group. If the date fell in a gap between two chains, neither offers its leaps over the other's times.
- **Rejected:** Always the first stretch, or always the last. Fast clocks leap over the right times first, and slow ones last. The leads alone do not show the leaps, since one at a cold start looks like an outage.
- **Wrong at first:** The moments between the last right entry and the fall belonged to the leap out of the slow time, and restored the state after it. And a base with a date in the future kept any other from falling due.
- **Cost:** A chain of an earlier release whose date has ever fallen is read whole before each restore or replay by time, until `verify` has noted its rises. Until then `--keep` also prunes it as before.
- **Tests:** `TestWrongClocksHideNoGap`, `TestASplitUnderWrongClocksIsInJustTheLaterRestores`, `TestWrongClocksSpoilNoOtherTime`, `TestKeepDeletesOldTimesAndOnlyThoseAfterWrongClocks`, `TestATimeThatWentByTwiceIsTheFirstUnlessTheOperatorSaysOtherwise`.
