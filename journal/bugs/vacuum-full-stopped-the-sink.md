# VACUUM FULL of an emptied table stopped the sink

- **Found by:** an independent test, by a model.
- **How it showed:** all rows were deleted and the space reclaimed, and the following sink ended.
- **Cause:** the new check for TRUNCATE saw new storage without the sink's last row.
- **Fix:** a table that has kept its id and has a known count of rows was not truncated.
- **Test:** `TestASinkFollowsThroughTheDeletionOfAllRows`.
