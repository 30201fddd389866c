# A limit: a standby needs a newer folder after a change of authority

- **Found by:** reading the documents, by a model.
- **How it shows:** After a rotation, `standby status` fails until the standby has a newer copy of the folder. With `--older-authority` it can still be promoted, and has every record.
- **Cause:** A backup carries neither the authority's key nor the register of issued credentials.
- **Why it stays so:** Clients that have retired the old authority accept only edges whose certificates come from the new key, so the standby needs that key. All that it has is the store, the old key and the backup's key. Sent in the clear or under the backup's key, the new key would make every reader of the backup the authority. Sent under the old key, it would be open to whoever has that one, which is what a retirement ends. The register must travel by hand too: the signer issues certificates on its word, so whoever could write to the store could grant themselves rights. A key that only the standby has, to which each new authority is encrypted, would carry that authority safely. That would be a new feature, and has not been built.
- **Test:** `TestAfterAChangeOfAuthorityAStandbyIsPromotedOnlyWithANewerCopyOfTheFolder`.
