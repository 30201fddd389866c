# One damaged object spoilt a backup for good

- **Found by:** reading the code, by a model.
- **How it showed:** Every later time at which the cluster retained those entries was lost. A standby did not notice damage to its own older log.
- **Cause:** Nothing told the writer, and nothing read the standby's log again.
- **Fix:** `verify` leaves a note, the writer lists the store, and either makes it copy anew. A standby reads its folder again, and mends it from the backup.
- **Test:** `TestABackupOffersLaterTimesAgainOnceItsDamageIsFound`, `TestAStandbyMendsItsOlderLogFromTheBackup`.
- **Cost:** A listing of the store at each start and each hour, and 4 MiB/s of reading on a standby's replica.
