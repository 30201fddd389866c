# Losses in the archive were overlooked

- **Found by:** an independent test, by a model, and by reading.
- **How it showed:** `backup verify` failed, and yet listed times whose archived records were lost. A store that was set back gave no warning until the daily listing. And a volume whose copied entries were missing passed, if the chain or another try had the same entries.
- **Cause:** Times were worked out from the chains alone. Nothing but the clock began a listing. A name did not say which volume an object belonged to.
- **Fix:** A base records the archived entries that it needs. A catalog that does not know of a volume which the group reads is cause for a listing. A volume's objects share one tag.
- **Test:** `TestVerifyListsNoTimeWhoseArchivedRecordsAreLostAndTheBackupCopiesThemAgain`, `TestAStoreThatIsSetBackIsListedAtOnce`.
