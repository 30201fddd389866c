# A running backup was called unheard

- **Found by:** an independent test, by a model.
- **How it showed:** Once, a minute after a split, `status` said that the new group's primary had not heard the following backup.
- **Cause:** Only the primary got the reports, so each new one said that until the next round. That is the likely cause: it repeats at every change of primary, and the original run was not traced.
- **Fix:** The backup reports to every replica.
- **Test:** `TestANewPrimaryOfASplitsChildKnowsThatTheBackupRuns`.
- **Cost:** One small request a second to each replica.
