# A group's salvage that was killed and run again listed no loss

- **Found by:** an independent tester (a model).
- **How it showed:** `salvage G-I` was killed while it swapped the data folders. Run again, it listed no lost records and did not say that the survivor was damaged. After an earlier kill it found no data folder.
- **Cause:** The report comes after the swap. The second run took the first one's product for the survivor, which lay in `replaced/` under a random name.
- **Fix:** The old data has a fixed name in `replaced/` until the report is printed. While it is there, `salvage` needs `--data`, and names both folders. It cannot choose by itself: the group may have run on the new folders since, and then the old ones lack confirmed writes.
- **Test:** `TestAnInterruptedSalvageOfAGroupIsNotTakenForTheSurvivor` in `test`.
- **Cost:** None.
