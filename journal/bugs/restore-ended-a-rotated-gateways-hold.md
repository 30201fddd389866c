# A restore from before a rotation deleted a gateway's held commands

- **Found by:** an independent tester (a model).
- **How it showed:** A command was held for a gateway with no position, and an auditor had read it. After a backup the gateway's credential was rotated. When the backup was restored, the gateway read nothing.
- **Cause:** The replicas remember revocations beside their data, and the primary commits again those that the log lacks. The log had lost the newer certificate too, so that revocation ended the hold. A cluster that [knows of its restore](lost-holds-return-late.md) releases nothing meanwhile, but one in format 3 does, and so does one whose restore left no trace.
- **Fix:** The primary's revocation [ends no hold](old-folder-ended-a-rotated-gateways-hold.md). A folder tells of its register before it commits any revocation that the cluster lacks.
- **Test:** `TestARevocationThatOutlastsARestoreLeavesARotatedGatewayItsHold`.
- **Cost:** After a restore, a gateway that was revoked altogether keeps its hold until a command runs from the folder that revoked it.
