# A promotion on a slow link left out most of the backup

- **Found by:** an independent test, by a model.
- **How it showed:** A standby was catching up at 100 Mbit/s from a healthy store. `promote` succeeded with 1,489 of the backup's 7,001 records, and warned only afterwards.
- **Cause:** Each round of reading was cut off after 5 s, and its unfinished downloads were dropped. A round that added no entry was taken for a lost store.
- **Fix:** The last round ends only when the store fails, or has sent no byte for 5 s. A replica says that it is still reading, and `promote` waits. At its `--timeout` it fails, having promoted nothing.
- **Test:** `TestAPromotionWaitsForTheRestOfTheBackupOnASlowLink`.
