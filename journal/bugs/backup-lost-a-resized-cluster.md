# A backup lost a resized cluster after an outage

- **Found by:** an independent test, by a model.
- **How it showed:** A following backup stopped for good after an outage of 2 s, once the old hosts were gone.
- **Cause:** After any failure it started again from its folder's addresses.
- **Fix:** Every second try starts from where the group last answered.
- **Test:** `TestABackupFindsAResizedClusterAgainWithoutItsEdges`.
