# A whole replay was refused after a split

- **Found by:** an independent test, by a model.
- **How it showed:** `consume --from` with no times refused a sound backup that began after a split.
- **Cause:** A child's copy had to reach back to its split, even if the parent's did not.
- **Fix:** That is required only if the backup has the parent from before the split.
- **Test:** `TestAWholeReplayNeedsASplitsChildFromItsBirthOnlyIfItHasThatTime`.

Another independent test, by a model, showed the same refusal if the child had deleted its first entries and the parent had not. `TestAWholeReplayHasRecordsThatAreOlderThanTheBackupsLog` also met that refusal once, on a busy machine.

- **Cause:** The catalog could not tell a backup that began before the split from one whose first copy of the parent reaches back that far.
- **Fix:** Its field `predates` marks a split that is older than the backup, or than its `--keep`.
- **Test:** `TestAWholeReplayOfABackupThatBeganAfterASplitIsInOrder`, which failed in four runs of five without it.
- **What remains:** An older catalog lacks the field until `--keep` prunes it. A backup that began just after the split and one that missed the child's first records leave the same such catalog, and a whole replay of the second would lack records in silence. So the refusal stays, as a limit in the manual.
