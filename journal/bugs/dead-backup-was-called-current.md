# A dead backup was called current after fast clocks were corrected

- **Found by:** an independent test, by a model.
- **How it showed:** 47 s after the backup process had died, `status` said that it was 0 s behind, and did not warn.
- **Cause:** The primary worked out both ages from dates, and took a negative age for 0.
- **Fix:** It measures by its monotonic clock how long ago the backup was heard, and how long ago it last gained.
- **Test:** `TestABackupsAgeDoesNotDependOnTheDate`.
- **Cost:** None.
