# The warning of a lost object outlasted every remedy

- **Found by:** an independent test, by a model.
- **How it showed:** After `archive give-up --force`, `status` went on saying that the store had LOST an object of the archive.
- **Cause:** The object's records had been released, so nothing was left to give up. But the backup's older times still needed them, and it reported that as a loss of the archive until `--keep` had passed, or for good without that flag.
- **Fix:** If a chain has the entries, and neither a group nor a hold reads them, the loss is reported only as that chain's gap.
- **Test:** `TestStatusEndsItsWarningOfAnObjectThatNoReaderLacks`.
- **What remains:** If `--keep` had already dropped those entries from the chain, the warning stays until the times that need them are dropped too. No gap would tell of that loss.
