# One lost object kept all later archived records out of a new backup

- **Found by:** an independent test, by a model.
- **How it showed:** After one piece of 2 MiB was lost, 4 of 72 MiB moved to a new store.
- **Cause:** The copy always began at the first entry that it lacked. A replica also refused a whole range of 16 MiB for one bad block.
- **Fix:** A stretch that fails at its first entry is tried from one at random, which closes in on the loss from behind. It needs no new message, and finds several losses in one stretch. A replica gives the blocks before the damage.
- **Cost:** A few small volumes after each loss.
- **Test:** `TestANewBackupCopiesEveryArchivedEntryThatIsNotLost`.
