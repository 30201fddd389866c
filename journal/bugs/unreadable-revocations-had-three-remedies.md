# An unreadable `revoked.bin` had three remedies

- **Found by:** an independent tester (a model).
- **How it showed:** On `EIO` the error said to remove the file, and also to move `data/` aside. The manual said to treat the machine as gone.
- **Cause:** Each layer added its own advice, and that for `EIO` covered only files in `data/`.
- **Fix:** The error gives the manual's rule, and no longer says to remove the file after `EIO`. Nor does the error for a node's file of moved replicas.
- **Test:** `TestAFailingDiskIsNoReasonToRemoveTheFile`.
- **Cost:** None.
