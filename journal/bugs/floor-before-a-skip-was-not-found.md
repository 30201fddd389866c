# A successor whose floor lay just before a skip was never whole, and did not restart

- **Found by:** an independent tester (a model).
- **How it showed:** A salvage went over a bad sector in the last entry before a skip of commit numbers. The successor served, but no disk became whole. After a restart of all replicas there was no primary.
- **Cause:** A replica looks in its log for the number after the floor, to learn which entries it must hold. That number was a skipped one, and the log began after the skip. It found nothing, and wanted every entry from the first. The builder of the index looked for the same number, and built nothing.
- **Fix:** Both look for the first number that an operation can have, as reads already did.
- **Test:** `TestTheSuccessorOfAHoleThatEndsAtASkipIsWholeAndRestarts` in `test`. The simulator looks for the floor in each successor of a damaged disk.
- **Oracle:** The simulator took an entry that only skips numbers for one that has a number above the floor. It holds no operation, and no reader or salvage needs it. The oracle now requires the log from the next entry that has a number.
- **Cost:** None.
