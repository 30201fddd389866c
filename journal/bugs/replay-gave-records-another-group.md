# A replay gave records from before a split another group

- **Found by:** an independent test, by a model.
- **How it showed:** `consume --from --json` named the new group for records that the cluster serves under the old one, so a consumer that goes by identities stored them twice.
- **Cause:** It named the group whose copy had the record.
- **Fix:** It names the group that gave out the commit number.
- **Test:** `TestAWholeReplayHasWhatOnlyASplitsChildStillHolds`.
