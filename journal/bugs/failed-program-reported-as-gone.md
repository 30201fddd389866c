# `consume` did not name a program's failure if it had failed at once

- **Found by:** an independent tester (a model), as a test that failed on a loaded machine.
- **How it showed:** The position stayed, but the error said only that the program had ended before its input.
- **Cause:** `consume` looked at the pipe before it looked at the programs, so the message depended on timing.
- **Fix:** When the pipe has lost its reader, a program's known failure is reported.
- **Test:** The pipeline that exits with 8 in `TestAnImporterThatFailsAfterItsInputEndedLeavesThePosition`, in `test`.
- **Cost:** None.

**Since 0.5.0.** `consume --name` refuses a pipe, and [`--exec`](position-passes-failed-program.md) runs the program instead. The code that watched pipelines is deleted, and so are the tests named here.
