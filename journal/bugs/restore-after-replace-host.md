# After a restore of whole machines, `status` shut out replaced replicas without a word

**Found by** an independent tester (a model).

**How it showed.** Two replicas were replaced with `--host`, and all five machines were put back to earlier snapshots. `status` committed the two revocations, and the margin fell from 2 to 0 with no hint of why.
With three replaced, it said `NO PRIMARY` while writes succeeded. No data was lost.

**Cause.** Commands ask a replaced replica only at its new host, and nothing compared that with what the replicas had heard of.

**Fix.** The revocation stands: the old machine may have been stolen, and a revocation outlasts every restore. `status` now names each replacement that no replica has heard of, and says what to do.
If it finds no primary though a replica or an edge serves, it says that the primary is not known. The manual has the steps, which keep every write made since the restore.

**Test.** `TestStatusExplainsOldMachinesThatARestoreBroughtBack`.

**Cost.** The steps stop the cluster for a moment. While a majority runs on old machines, no command finds the primary, so later revocations and holds wait for those steps.
The folder has no date for a `replace` that ran before format 3 or while no replica answered, so `status` does not name that one. Nor does it name any while no replica answers and no edge is ready.

**Since format 5.** A salvage gives every replica a new certificate, so the old machines are refused, and these steps are not needed. See [going back in time](../going-back-in-time.md).
