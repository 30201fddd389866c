# `status` shut out a replica whose replacement had been abandoned

**Found by** an independent tester (a model), in the fix that commits pending revocations.

**How it showed.** `replace 2` found no primary, and the old machine was repaired instead. The next operator's command came while that machine rebooted, and revoked it for good.

**Cause.** A replica was spared only if it answered at that moment. Silence was taken for consent.

**Fix.** What `replace` left pending is committed once the new certificate answers. Until then each command says so, and gives the command that revokes at once. A plain `credential revoke` of the replica, or one that a restore has lost, does not wait.

While the primary is of an earlier version, commands also said that the cluster had lacked revocations that it had. They now say that they repeated them.

**Test.** `TestAPendingReplacementWaitsForTheNewMachine` in `test`.

**Cost.** After a `replace` without a primary, the old certificate works until the new machine runs and a command follows, unless the operator does as `replace` says.
