# `export` left out the lost commands of a revoked sender

- **Found by:** an independent test, by a model.
- **How it showed:** Group 0 was salvaged to before its split. `export` of its old disk printed two of six lost commands, and exited with 0.
- **Cause:** It took each record to be served by the group that has its writer now. Commands and the audit trail stay where they were stored, and a split keeps only senders that are not revoked.
- **Fix:** `export` makes the same exception as readers do.
- **Test:** `TestExportHasTheLostCommandsOfASenderThatASplitWouldHaveMoved`.
- **A lead that is left:** after five salvages in three groups, `export` printed records that another group serves.
