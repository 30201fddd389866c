# After a second restore on a new machine, a reader was told to resume too late

- **Found by:** an independent tester (a model).
- **How it showed:** As [after any second restore](second-restore-skipped-records.md) from a newer copy, but only if the primary's machine had been installed afresh. Another replica still had its `past.json`.
- **Cause:** A primary logged only the starts in its own file.
- **Fix:** A replica sends its starts on each control connection, before its first vote. The peer adds them to its own, and a primary logs any that are new to it. Sending them with the vote was rejected: they would be lost with a primary that failed at once.
- **Test:** `TestTheResumePointAfterASecondRestoreOnNewMachinesSkipsNothing` in `test`.
- **Cost:** Up to 16 KiB more when two replicas connect that both know format 4.

**Since format 5.** The list of starts and this test are deleted. A cursor names its view, and a bare number is judged by what [each salvage records](second-salvage-skipped-records.md). See [going back in time](../going-back-in-time.md).
