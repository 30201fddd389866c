# A replay of an intact time after a hole was refused

- **Found by:** an independent test, by a model.
- **How it showed:** After a salvage that had left a hole, `consume --since --until` failed for any later time, with "the cluster has deleted records that may be of that time". After `archive give-up` it did so for the rest of the hole's volume, which is up to an hour.
- **Cause:** A read from a time passed a hole only by the time that the hole was given. A salvage gives none, and `give-up` that of the volume's end. Any fall of the date also kept it from passing, and a seam makes one.
- **Fix:** The reader asks the entry that follows the hole. If that is too old, and the date did not fall in between, so is the hole. Giving holes better times would have changed a logged command, and left the existing holes as they are.
- **Test:** `TestAHoledDiskIsSalvagedThoughOlderRecordsAreInTheArchive`, which also requires that a replay of the hole's own time still fails.
- **Cost:** Such a read fetches one more block at each hole.
