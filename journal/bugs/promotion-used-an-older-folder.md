# A promotion used the older of two folders

- **Found by:** an independent test, by a model.
- **How it showed:** After a rotation, `standby status` passed and `promote` refused. Replicas from `standby grow` could be out of reach.
- **Cause:** The two commands read different copies of the old cluster's folder, and the operator's credential knew only the first authority. The promotion also dropped from the register what the standby had issued.
- **Fix:** `promote` takes the newer copy, reaches nodes with the present authority too, and keeps those credentials.
- **Test:** `TestAPromotionTakesTheNewerCopyOfTheOldFolder`, `TestAStandbyThatGrowsUnderANewerAuthorityIsPromoted`.
