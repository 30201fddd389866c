# A stretch of time silently left out the records of 0.1.0

- **Found by:** an independent test, by a model.
- **How it showed:** `consume --since --until` printed none of those records, and exited 0, for a stretch in which they were written.
- **Cause:** They have no time, and a read from a time takes them to be older than any.
- **Fix:** `consume` first reads the prefix's oldest record. If that has no time, it fails unless the prefix's first record that has one is from before the stretch.
- **Test:** `TestNoStretchPassesOverTheFirstReleasesRecords`.
- **Cost:** One more short read for each stretch. A stretch that begins between the upgrade and the prefix's next record is refused too. A replica could tell those apart, but could say so only with the flag for released records, which every reader from a time would take for a loss.
- **What remains:** A gateway's credential does not look, since reading a command hands it over. A read with only a start still passes over them.
