# A stretch of time silently left out the records of 0.1.0

- **Found by:** an independent test, by a model.
- **How it showed:** `consume --since --until` printed none of those records, and exited 0, for a stretch in which they were written.
- **Cause:** They have no time, and a read from a time takes them to be older than any.
- **Fix:** A replica passes over them only if it knows a date that is after them and before the read's time. That is the oldest change of the clock's lead, which an upgrade with a stop logs, or the time of any later entry. So every door gives them to a read from before the upgrade, and `consume --until` fails on meeting one.
  The first fix had `consume` look for such records itself, which left out gateways, reads with only a start, and every other client.
- **Tests:** `TestNoStretchPassesOverTheFirstReleasesRecords`, `TestAReadFromBeforeTheUpgradeHasTheFirstReleasesRecords`.
- **Cost:** Such a read may get records that are older than its time. Any read from a time may take two more short reads of the log.
