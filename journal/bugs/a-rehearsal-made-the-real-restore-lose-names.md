# A rehearsal made the real restore lose consumers' names

**Found by** an independent test, by a model.

**How it showed.** After a rehearsed restore, a consumer began on the real cluster. A real restore then lacked its name, and deleted its unread records.

**Cause.** The restore kept only the `names.bin` with the highest commit number, also among earlier successors' folders. A successor's numbers are 60 days ahead. `restore finish --names` also kept one file, and ignored its limits.
A replica with more than 16,384 names saved an empty list.

**Fix.** The file now says which history it is of. `past.Merge` takes the newest list of each history, and joins those. A real salvage takes no names, limits, revocations or gateways from a rehearsal.
An operator may have used a "rehearsal" in earnest, so the salvage lists the credentials that were revoked only there. Of too many names the newest are saved, with the number through which some are missing.

**Tests.** `TestASalvageHasTheNamesOfEveryHistoryAndNothingOfARehearsal`, and those of `internal/replica/past`.

**Two regressions of that fix,** found by an independent test:

- After a rollback of all machines, the old names had the higher number, and beat the backup's. The file now has its log's skips, and does not outdate a list whose number it has skipped. See `TestAMergeKeepsTheNamesThatARollbackHasLost`.
- A successor that 0.5.0 made on its parent's addresses without the flag may have served in earnest, and was ignored. It counts again, but for its limits. See `TestASalvageTakesOverFromOneThatTheLastReleaseMadeWithoutReplacing`.
