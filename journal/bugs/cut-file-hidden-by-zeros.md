# `consume > FILE` missed that the file was cut short, and refused a file without a name

- **Found by:** an independent tester (a model).
- **How it showed:** After a copy and a truncation, the position passed 20 records that were nowhere. Into an unnamed temporary file, every run failed with "deleted".
- **Cause:** A write at the old offset restored the size with zeros. And a file with no link was taken to have lost one.
- **Fix:** `consume` turns on appending, and compares the size with all that it has written. Only a file that had a link can be deleted; one that had none [needs `--discard`](consume-restarted-into-deleted-file.md).
- **Test:** `TestAFileThatIsNotOpenForAppendingIsSeenToBeCutShort`, `TestAFileWithoutANameMovesThePositionOnlyWithDiscard`.
- **Cost:** A file that was opened to be overwritten in place is appended to, also by whoever shares the descriptor.
