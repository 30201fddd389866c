# A promotion on a slow link left out most of the backup

- **Found by:** an independent test, by a model.
- **How it showed:** A standby was catching up at 100 Mbit/s from a healthy store. `promote` succeeded with 1,489 of the backup's 7,001 records, and warned only afterwards.
- **Cause:** Each round of reading was cut off after 5 s, and its unfinished downloads were dropped. A round that added no entry was taken for a lost store.
- **Fix:** The last round ends only when the store fails, or has sent no byte for 5 s. A replica says that it is still reading, and `promote` waits. At its `--timeout` it fails, having promoted nothing.
- **Test:** `TestAPromotionWaitsForTheRestOfTheBackupOnASlowLink`.
- **Mixed versions:** A second independent test lost 2,500 of 2,501 records if either `promote` or the nodes were of 0.5.0. A replica that is still reading now refuses the older `promote`'s seam. A replica of 0.5.0 cannot tell a slow store from a silent one, so `promote` asks the store itself, and refuses if that answers. Refusing always would stop a promotion whose store is lost. See `TestAPromotionOfMixedVersionsLeavesOutNothingOnASlowLink`.
- **What remains:** If only the older nodes can read the store, `promote` still goes on with a warning.
