# Open: a standby needs an operator after a split or a change of authority

- **Found by:** reading the documents, by a model.
- **How it shows:** After a split, `promote` refuses until `standby grow` has run. After a rotation, `standby status` fails until the standby has a newer copy of the folder.
- **Cause:** A new group needs replicas' folders, which only an operator makes. A backup carries neither the authority's key nor the register of issued credentials.
- **Why it is open:** No fix has been tried for the split. The key must travel by hand. So must the register: the signer issues certificates on its word, so whoever could write to the store could grant themselves rights. `standby status` fails beforehand in all three cases.
- **Test:** `TestAStandbyCanBePromotedAfterASplit` is expected to fail. The other two are limits: see `TestAfterAChangeOfAuthorityAStandbyIsPromotedOnlyWithANewerCopyOfTheFolder`.
