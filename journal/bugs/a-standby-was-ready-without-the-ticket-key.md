# A standby was ready without the ticket key

- **Found by:** an independent test, by a model.
- **How it showed:** A standby that 0.7.0 had made was promoted while the store was away. The new cluster could not read its encrypted archive until `archive switch --key`, although `standby status` had passed.
- **Cause:** From format 8 on, the archive's keys are locked with the ticket key. 0.7.0 did not copy that into a standby's folder, and nothing looked for it.
- **Fix:** A standby's replicas name their locks, and `standby status` fails unless the copy of the old folder has the key. That also covers a change of the ticket key.
- **Test:** `TestAReplicasDataOpensNoOtherRecordOfAnEncryptedBackup`.
