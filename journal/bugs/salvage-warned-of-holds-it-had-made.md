# A salvage warned of holds that it had made

**Found by** an independent tester (a model).

**How it showed.** Salvaging a whole cluster with followers ended with "the cluster could not be told which prefixes gateways follow",
and advised running `status --wait` from the dead cluster's folder.

**Cause.** Every command ends by telling its folder's cluster of the followers.

**Fix.** A salvage that has made a successor, of the whole cluster or of its first group, leaves that step out. The successor's log has the followers.

**Test.** `TestASalvageMakesTheHoldsThatItsDiskLacks` and `TestASalvageOfTheFirstGroupDoesNotWarnOfHoldsThatItHasMade` in `test`.

**Cost.** None.
