# A restored cluster's first backup reported a gap

- **Found by:** an independent test, by a model.
- **How it showed:** `status` warned of a gap for a day, which 0.5.0 did not. A replay over the lost time succeeded without its records.
- **Cause:** An earlier fix stopped offering the times that a salvage cut out, and any break in the offered times counted as a gap. A replay looked for such times only in later chains.
- **Fix:** Times that were lost before the copy began are no gap. A replay with `--since` refuses them in every chain. The first fix did so only if `--until` was given too.
- **Test:** `TestTheFirstBackupOfARestoredClusterHasNoGap`.

The seeded test later showed that this also hid a real gap: a split's child was salvaged before its first copy, while the backup ran. The rule now holds only for groups that are older than the backup. See `TestTheSalvageOfASplitsChildBeforeItsFirstCopyIsAGap`.
