# A standby had no copy of a split's new group

- **Found by:** reading the documents, by a model.
- **How it showed:** After a split, `promote` refused until `standby grow` had run and the new replicas had read the store. If the store was lost first, the standby could never be promoted.
- **Cause:** A new group needs replicas' folders, which only an operator makes, and nobody copied that group meanwhile.
- **Fix:** The replicas of the parent keep the backup's objects for the new group's newest state. `promote` carries them to a new replica that cannot read the store.
- **Not chosen:** Applying the second log at the parent's replicas would double their memory. Stopping them at the split would lose the parent's later writes too. An empty new group would lose its gateways' unread records.
- **Cost:** Up to one more disk budget on those replicas, until `standby status` finds the new group ready. A replica that has no room drops the copy.
- **Test:** `TestAStandbyCanBePromotedAfterASplitThoughTheStoreIsLostBeforeItHasGrown`, `TestAStandbyDeletesItsExtractOnceTheNewGroupFollowsTheBackup`.
