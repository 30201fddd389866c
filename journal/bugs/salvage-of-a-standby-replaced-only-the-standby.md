# A salvage of a standby's disk replaced only the standby

- **Found by:** an independent test, by a model.
- **How it showed:** The first region, the store and two of a standby's three replicas were lost, so `promote` refused. `salvage --replace-parent` of the last disk succeeded. When the first region returned, 4 of 8 acknowledged writes were missing from the new cluster.
- **Cause:** A salvage replaces its folder's cluster, and takes that folder's authority, register and revocations. Until a promotion, a standby's folder has replaced nothing, and the newer files are in `parent/`.
- **Fix:** `salvage` refuses that folder. It and `promote` name the way that works: a promotion needs most replicas to run, but the data of only one, so `replace` gives the others empty folders.
- **Rejected:** Letting `salvage` do the promotion's work. That would be a second copy of it, and could not serve a standby of several groups, whose groups are salvaged one by one.
- **Test:** `TestAStandbysLastDiskIsPromotedAndNotSalvaged`.
- **Cost:** The disk must be sound enough for a standby's replica to start on it. A copy of the folder from before a promotion can no longer salvage the promoted cluster.
