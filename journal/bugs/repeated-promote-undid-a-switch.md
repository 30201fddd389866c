# Running promote again moved the archive back to the old store

- **Found by:** an independent test, by a model.
- **How it showed:** After `archive switch` to the new cluster's own backup, a second `promote` for a late node moved 29.5 MiB back, and said falsely that records were lacking.
- **Cause:** Each run relisted all of the group's volumes.
- **Fix:** It relists only those that still lie in a store which the promotion inherited. A restore also drops the volumes that are not proved, so it moves nothing to the old store.
- **Cost:** None.
- **Test:** `TestASecondPromotionLeavesTheArchiveWhereItHasMoved`.
