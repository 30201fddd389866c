# An older operator's folder lost the group in a power cut

- **Found by:** an independent test, by a model.
- **How it showed:** After a resize or a spread onto other hosts, the power failed, and one replica stayed down. From an older copy of the folder no replica answered, `start --without` failed, and a salvage from old data was accepted.
- **Cause:** Only the edges could tell that folder where the replicas were, and an edge that has restarted refused every call until a replica served.
- **Fix:** An edge always answers an admin's `GET /v1/admin/groups`, which has only addresses and histories.
- **Cost:** Until a replica serves, an edge knows only the revocations that it has saved. So an admin who was revoked may learn the replicas' addresses in that time. The replicas still refuse that admin.
- **Test:** `TestAnOlderFolderFindsAResizedGroupThatWaitsForAStart`.
