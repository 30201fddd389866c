# The simulator overlooked a slow commit

- **Found by:** the simulator, with `-replay 760059732`.
- **How it showed:** A write was committed 0.54 s after its deadline, and the oracle called that too late.
- **Cause:** The oracle was wrong. A primary may take twice as long as its view's slowest commit, which here was 1.5 s. The oracle learnt of entries only as the primary sent them out. The slow one had been sent to nobody, and a backup fetched it later.
- **Fix:** The oracle also notes an entry when the primary that made its predecessor stores it. So the deadlines in such an entry are checked too. No limit has changed.
- **What failed:** At first the oracle took that moment for the entry's making. After a stalled disk it then called the entry's date too early, in 6 of 86,726 seeds. Such a date is now checked against the predecessor's making.
- **Test:** `TestASlowCommitCountsThoughItsEntryWasOnlyFetched` in `internal/lab/sim`.
