# After a restore, a consumer could end because `status` remade its name

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** After a backup, a name was deleted and made anew with another prefix or number of shares. The cluster was restored, and the running consumer ended with "it has been deleted". Started again, it read on. No record was lost.
- **Cause:** `status` deletes the copy's form of the name, and makes the newer one. The cluster takes that for an operator's deletion, which [a reader of the lost history must not undo](hung-worker-fences-its-replacement.md).
- **Fix:** One command of format 5 replaces the name, and leaves no record of a deletion (`broker/history.go`).
- **Test:** `TestAWorkerGoesOnThoughARestoreBroughtBackAnOlderFormOfItsName` in `internal/replica/broker`.
- **Cost:** None.
