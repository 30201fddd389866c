# A folder from before a rotation ended the gateway's hold after a restore

- **Found by:** reading the code, and then shown on real processes.
- **How it showed:** The data and the operator's folder were both put back to before a gateway's rotation. After `status --wait`, a command for that gateway was released as soon as an auditor had read it.
- **Cause:** The revocation outlasts a restore, beside the replicas' data. The newer certificate does not. So the only certificate that the log and the register knew of was revoked, and that ends a hold. The same came of `revoke --keep` from a folder that had not issued the kept certificate.
- **Fix:** A revocation that a primary commits again has no name, and the log now remembers that. It ends no hold, and keeps none from being made. A folder that knows of that very revocation tells its register, and then repeats it by name. Before format 4 the first group's primary leaves such revocations out of the log; they are in force all the same. `revoke --keep` adds a follower's kept certificate to the register.
- **Test:** `TestAFolderFromBeforeARotationLeavesTheGatewayItsHold`, `TestASalvageFromAFolderBeforeARotationLeavesTheGatewayItsHold`, `TestARevokedGatewaysHoldEndsAfterARestore`, and `TestARevocationEndsAHoldOnlyOnceItIsRepeatedByName` in `internal/replica/broker`.
- **Cost:** The checkpoint's section `unnamed`. If no folder remembers it, a gateway that was revoked altogether after the copy keeps its hold: `status` names the prefix, and revoking the name once more ends it. A prefix that only the lost certificate follows is [not held](lost-holds-return-late.md).
