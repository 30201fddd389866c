# A restore from before a rotation deleted a gateway's held commands

- **Found by:** an independent tester (a model).
- **How it showed:** A command was held for a gateway with no position, and an auditor had read it. After a backup the gateway's credential was rotated. When the backup was restored, the gateway read nothing.
- **Cause:** The replicas remember revocations beside their data, and the primary commits again those that the log lacks. The log had lost the newer certificate too, so that revocation ended the hold. A cluster that [knows of its restore](lost-holds-return-late.md) releases nothing meanwhile, but one in format 3 does, and so does one whose restore left no trace.
- **Fix:** The primary's revocation ends a hold only if the log has been marked as restored since that process started. `credential revoke --again` tells of the register first, as `--keep` does.
- **Test:** `TestARevocationThatOutlastsARestoreLeavesARotatedGatewayItsHold`.
- **Cost:** After a restore that is never marked, a gateway that was revoked altogether can keep its hold. `status` names the prefix, and revoking the name once more ends it. An operator's folder from before the rotation still ends the hold, since nothing then knows of the newer certificate.
