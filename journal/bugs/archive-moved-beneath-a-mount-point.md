# Records were archived beneath a mount point

- **Found by:** an independent test, by a model.
- **How it showed:** The backup process was restarted while the archive's folder was not mounted. It began a new backup there, the group proved its volumes, and replicas deleted their copies. After the mount a consumer stopped for good, with 19,598 of 52,076 records.
- **Cause:** The archive was a URL, and any backup at that URL could offer volumes.
- **Fix:** The archive is one backup. `retention --archive` logs its catalog's origin, and no other offers volumes. No new backup begins at a URL that the cluster's archive names.
- **Test:** `TestNoRecordMovesToAnotherBackupAtTheArchivesURL`, `TestAnotherBackupAtTheArchivesURLOffersNoVolume`.
