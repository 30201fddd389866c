# The operator's folder took a revocation that was asked for as one that was applied

**Found by** independent testers (models).

**How it showed.** `credential list` said `revoked` of a device that worked, after a `revoke` that had found the cluster down. A revocation that was refused for a fast clock hid the name's real one from the next salvage or `revoke --again`. After a restore nothing committed the folder's revocations unless the operator asked.

**Cause.** The folder had one list, written before the commit, and only each name's latest time was read.

**Fix.** Two more lists say which were applied and which refused. The rest are pending. Every command that reaches the cluster asks it what it has, and commits what it lacks. It does not ask again while the same primaries run. Times in the future are struck out, with an error. `credential list` takes the cluster's word when it can.

One exception guards availability: a replica that answers at its address is never shut out in this way. Another tester had stopped a cluster with `revoke --again`, after three replacements that were abandoned when the old machines came back. Such a pending revocation is struck out, with the command that makes it again.

**Tests.** In `test`: `TestAPendingRevocationIsShownAsSuchAndThenCommitted`, `TestARevocationFromAFastClockHidesNoOther`, `TestRevocationsThatARestoreLostAreCommittedAgain`, `TestAnAbandonedReplacementShutsNobodyOut`. Two tests of a restore had required the revoked certificate to work until `--again`. One now requires the opposite. The other asks the primary directly, to show that the restored log lacks the revocation until the command has run.

**Cost.** A command from a folder that has revocations reads them, and asks the replicas for their status once more.
