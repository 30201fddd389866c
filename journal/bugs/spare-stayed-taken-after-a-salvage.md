# A spare that was copying at a salvage stayed taken

- **Found by:** reading the code, by a model.
- **How it showed:** After one group's salvage, the spare waited for the old history for good.
- **Cause:** A primary released only the seats of its own history.
- **Fix:** It also releases those of an earlier one. The spare renames that copy to `replaced-DATE`, since it may have writes that the salvage lacked. A spare of 0.7.0 would delete it, and so is not released.
- **Test:** `TestASpareThatWasCopyingAtASalvageIsFreeAgainAndKeepsItsCopy`.
- **Cost:** The copy takes room until an operator deletes it.
