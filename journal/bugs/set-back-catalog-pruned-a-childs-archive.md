# A backup deleted the archive of a group that was down

- **Found by:** an independent test, by a model.
- **How it showed:** The catalog was put back to before a split, and the backup started while the new group was down. Its second pruning deleted all 22 of that group's volumes, which were the only copy.
- **Cause:** Objects of an unknown group are spared. Once another group had told of the split, the group was known, but claimed only what its parent did.
- **Fix:** A new group claims all of its own objects, until its primary says what it needs.
- **Test:** `TestANewGroupsObjectsStayUntilItHasSaidWhatItNeeds`.
