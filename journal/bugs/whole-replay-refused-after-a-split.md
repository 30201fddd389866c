# A whole replay was refused after a split

- **Found by:** an independent test, by a model.
- **How it showed:** `consume --from` with no times refused a sound backup that began after a split.
- **Cause:** A child's copy had to reach back to its split, even if the parent's did not.
- **Fix:** That is required only if the backup has the parent from before the split.
- **Test:** `TestAWholeReplayNeedsASplitsChildFromItsBirthOnlyIfItHasThatTime`.
