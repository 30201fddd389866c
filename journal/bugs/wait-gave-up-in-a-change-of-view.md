# `status --wait` gave up if the view changed as it finished

- **Found by:** an independent tester (a model).
- **How it showed:** With a gateway issued with `--follow`, about 1% of the calls made during repeated handovers exited 1 within a second: "the cluster could not be told which prefixes gateways follow (it has no primary that answers)".
- **Cause:** Steps that must not wait for a cluster that is down looked once for a primary, and so took a change of view for an outage. The same look preceded the giving of names after a restore or salvage, the repeating of revocations, `credential revoke --keep`, and the questions of `credential list` and `credential issue --list` about revoked names.
- **Fix:** That look goes on for up to 2 s while a majority is normal or changing view. `status --wait` no longer has those last steps.
- **Test:** `TestAStepThatDoesNotWaitForAPrimaryStillOutlastsAViewChange` in `internal/ops/admin`.
- **Cost:** If most replicas run but cannot choose a primary, each such step takes 2 s longer to give up.
