# After a restore of a 0.3.0 snapshot, the hold began after `status --wait`

- **Found by:** an independent tester (a model).
- **How it showed:** The operator followed the manual, and the log filled all the same.
- **Cause:** The mark that `status` answers was logged only at the switch to format 4, at least five seconds later.
- **Fix:** It is logged at once in format 3 too. There it holds nothing, so that such a log applies as in 0.3.0.
- **Test:** `TestStatusSettlesARestoreFromBeforeFormat4` in `test`, and `TestInFormat3TheMarkOfARestoreHoldsNothing`. The broker's test of the hold used format 3, in which the mark was never logged, and now uses format 4.
- **Cost:** None. Format 2 has no such mark, so after a snapshot of 0.2.0 it still comes with the switch. The manual has those salvaged.

**Since 0.5.0.** `status` changes nothing, and `restore finish` ends the hold. The first test is deleted. See [going back in time](../going-back-in-time.md).
