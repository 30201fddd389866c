# A signal could leave lines that `publish` had just read without an outcome

Fixed.

- **How it showed:** `TestEveryLineThatWasReadBeforeASignalGetsAnOutcome` failed once on a busy machine, with 1 outcome for 5,001 lines.
- **Cause:** One goroutine reads the pipe, and another takes its chunks. The second ended the input at a signal if no chunk was waiting, though the first might have read one and not yet passed it on.
- **Fix:** A pipe is read only once `poll` says that it has bytes, so the reading goroutine never blocks in a read, and it alone ends the input.
- **Test:** `TestWhatWasTakenFromAPipeAsASignalCameIsStillGiven`.
- **Cost:** One more system call for each read, and a signal is noticed up to 50 ms later.
