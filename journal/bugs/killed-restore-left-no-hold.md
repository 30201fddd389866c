# A killed restore, or a silent store, left a cluster without a hold

- **Found by:** an independent test, by a model.
- **How it showed:** A restore was killed once `cluster.toml` existed. It could not be run again, nothing warned, and the old backup deleted the new cluster's 15,728 unread records. A hold that failed was likewise never tried again.
- **Cause:** The hold was stored last, and its failure was only printed.
- **Fix:** A restore stores a wide hold before it reads, and each group's own before `cluster.toml`. Every recovery first lists the holds that it owes in the new folder. `status` warns of those, and `restore finish` stores them. All are stored at once, so a silent store costs `promote` 10 s, and not a minute for each group.
- **Cost:** A killed restore leaves a hold of a cluster that never ran, which `verify` lists.
- **Test:** `TestARestoreThatIsKilledOnceItsFolderIsCompleteHasLeftItsHold`, `TestAHoldThatASalvageCouldNotStoreIsInsistedOn`, `TestAHoldThatIsReplacedDuringAListingIsNotMissed`. The last is for a fault of this fix: a single listing could miss both the wide hold and the one that replaced it.
