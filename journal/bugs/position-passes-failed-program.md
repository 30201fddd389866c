# Open: `consume --name N | program` passes records that the program then fails on

- **Found by:** a review of the journal (a model), and then a script on real processes.
- **How it showed:** The program read three records, and exited 1 a second later. The position had passed them.
- **Cause:** A pipe tells its writer that bytes were taken, and whether the other end is open. It does not tell an exit status. A program that works after its input has ended, as `sort` or one transaction does, acts only when `consume` has closed its one channel to it.
- **Fix:** None is possible from this end of the pipe: until `consume` must decide, a program that will succeed and one that will fail do the same things. A longer wait than 200 ms only moves the line. Never moving the position for a pipe would be safe, but every such pipeline would then repeat all its records at each run, and fill the cluster's disk. A file is safe, and the manual says to use one.
- **Test:** `TestAnImporterThatFailsAfterItsInputEndedLeavesThePosition` in `test`, which is expected to fail.
- **Cost:** None.
