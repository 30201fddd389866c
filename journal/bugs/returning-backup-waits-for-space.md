# A returning backup could still fill its disk and wait for good

- **Found by:** an independent tester's (a model's) script.
- **How it showed:** Five replicas had file systems of 64 MiB, the size of their budget. Two backups were stopped while the log turned over, and started again. On a busy machine one logged "no space left" and finished no write again, though every record had been read.
- **Cause:** A backup without room stood aside only while it saw a quorum in step without it. Just after its start, or while a peer was slow, it did not, and then it fetched with no bound. A trace with one peer paused showed it take 20 MB more than it had room for in a tenth of a second. The append then waited for space, ahead of the save of the meta record that trimming needs. That trace escaped only because the save had just been made. The run that first showed the bug was not traced.
  The measure of free space had three faults too. Before the file system's first answer only the budget counted. After that answer the whole log was counted twice for 100 ms. And after a trim, growth was not counted until the next answer.
- **Fix:** A backup never takes an entry that its file system has no space for, whether or not commits need it, and catching up leaves a margin for a checkpoint (`vsr/room.go`). So no lane waits, and it can always trim, or fetch a checkpoint that lets it. It takes little before the first measure, and growth counts from the least size since the last.
- **Test:** `TestAReturningBackupNeverFillsItsFileSystem` (`internal/lab/sim`).
- **Cost:** A backup that commits need stops catching up a sixteenth of its reserve before its file system would have stopped it. No format change.
