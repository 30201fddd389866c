# A copy of `data/` opened the encrypted backup

- **Found by:** an independent test, by a model.
- **How it showed:** Of 30,000 records, a copy of one replica's `data/` held 7,916. With read access to the store, its keys opened all the others.
- **Cause:** Each volume's label had its key in the clear, and labels are in the log and in every checkpoint.
- **Fix:** From format 8 on, [the keys are locked](../locking-the-archives-keys.md).
- **Cost:** A rule of format 8, and a file beside `data/`. If the ticket key changes while no replica has the old lock, the archive needs `archive switch --key`.
- **Test:** `TestAReplicasDataOpensNoOtherRecordOfAnEncryptedBackup`, `TestAnEncryptedArchiveIsReadAfterTheTicketKeyHasChanged`, `TestTheKeysOfAnOlderArchiveAreLockedOnlyAfterTheSwitch`, and the simulator's theme `giving-up`.
