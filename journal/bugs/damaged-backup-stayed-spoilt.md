# One damaged object spoilt a backup for good

- **Found by:** reading the code, by a model.
- **How it showed:** Every later time at which the cluster retained those entries was lost. A standby did not notice damage to its own older log.
- **Cause:** Nothing told the writer, and nothing read the standby's log again.
- **Fix:** `verify` leaves a note, the writer lists the store, and either makes it copy anew. A standby reads its folder again, and mends it from the backup.
- **Test:** `TestABackupOffersLaterTimesAgainOnceItsDamageIsFound`, `TestAStandbyMendsItsOlderLogFromTheBackup`.
- **Cost:** A listing of the store at each start and each hour, and 4 MiB/s of reading on a standby's replica.

That left changed bytes unnoticed for good if nobody ran `verify`. So the writer now also reads, in turn, the objects that the newest restore needs. Their checksums need no key. Its place is in the catalog, so single runs go on from each other.
Each pass ends after 64 MiB or 5 s, which is at most 18 GiB a day. Reading everything was rejected: 35 days of log would keep it from the objects that matter most. `TestABackupOffersLaterTimesAgainOnceItsDamageIsFound` has this case for every object.
