# A standby was ready without its archived records

- **Found by:** an independent test, by a model.
- **How it showed:** A standby followed a second backup that had yet to copy the archive. `standby status` exited 0. After the promotion a consumer got none of 20,968 records.
- **Cause:** Readiness looked only at the replica's own log.
- **Fix:** [One function](../what-a-store-has.md) says what a store lacks. Each replica asks it of its own state, daily and at `standby status`. The metric `standby_ready` follows, and `promote` names a lack before it acts.
- **Cost:** `standby status` and `promote` wait up to 3 s for the look.
- **Test:** `TestNoCommandCallsABackupGoodThatLacksAnArchivedObject`.
