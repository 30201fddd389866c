# A salvage from before a rotation deleted a gateway's held commands

- **Found by:** an independent tester (a model).
- **How it showed:** A command was held for a gateway with no position, and an auditor had read it. After a backup the gateway's credential was rotated. In the backup's salvage the gateway read nothing.
- **Cause:** The new log had the revocation before the newer certificate. In between, the hold had ended, and the sweep released the record.
- **Fix:** A salvage logs the followers first.
- **Test:** `TestSeamTellsOfNewCertificatesBeforeItRevokesOldOnes` in `internal/ops/salvage`. It checks the order, since the loss itself depends on where the sweep is.
- **Cost:** None.
