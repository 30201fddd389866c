# Open: after a restore, a consumer can end because `status` remade its name

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** After a backup, a name was deleted and made anew with another prefix or number of shares. The cluster was restored, and the running consumer ended with "it has been deleted". Started again, it read on. No record was lost.
- **Cause:** `status` deletes the copy's form of the name, and makes the newer one. The cluster takes that for an operator's deletion, which [a reader of the lost history must not undo](hung-worker-fences-its-replacement.md).
- **Fix:** None was built. The two deletions are the same command. Telling them apart needs a command that replaces a name, and a record of that in checkpoints. To let every such reader in would have it move a position that is another reader's.
- **Test:** `TestAWorkerGoesOnThoughARestoreBroughtBackAnOlderFormOfItsName` in `internal/replica/broker`, which is expected to fail.
- **Cost:** None.
