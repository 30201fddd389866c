# A date that was briefly ahead stayed in the catalog

- **Found by:** an independent test, by a model.
- **How it showed:** The replicas' clocks were an hour fast for some seconds, and the backup process died later. `restore --until` a time after its death exited 0, and lacked 52 acknowledged writes. `standby status` said ready, and a planned failover lost the same writes.
- **Cause:** `Chain.Quiet` says that nothing followed one entry, but it outlived that entry, in the catalog and in a standby's replica. The same restore also succeeded if the backup died while the clocks were still fast, since the times that they had jumped over were offered.
- **Fix:** The next dated entry clears `Quiet`, and a standby keeps it with its entry. In a catalog of 0.7.0 it is ignored once the date has fallen. `Chain.Jumped` withholds the times that were jumped over. See [the decision](../backup-dates.md).
- **Test:** `TestFastClocksOfferNoTimeAfterTheBackupsEnd`.
- **Cost:** After clocks are set forward, `--until` refuses the times that they jumped over, for as long as the jump. The catalog has three more keys, which 0.7.0 ignores.
