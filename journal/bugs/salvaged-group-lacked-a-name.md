# After a group's salvage, a named consumer skipped new records

- **Found by:** an independent tester (a model).
- **How it showed:** The name was newer than the group's backup. The other groups still listed it, but the salvaged one released records for which it had yet to come.
- **Cause:** The salvaged group had no such position until the consumer next ran.
- **Fix:** `salvage` asks another group for its names, and makes those that the survivor lacks, at the oldest record. If no group answers, the group [waits for them](restored-group-lacked-a-name.md).
- **Test:** `TestARestoredGroupReleasesNothingUntilItHasTheOthersNames` in `test`.
- **Cost:** Such a consumer may repeat that group's records.
