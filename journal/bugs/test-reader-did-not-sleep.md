# A test took a reader that had missed nothing for one that skipped

- **Found by:** a run of `TestAPositionThatIsMadeAnewHidesNoLoss` on a loaded machine, once. Two readers "passed over released records, and were not told". Its output was not kept.
- **How it showed:** It did not repeat in 306 runs that were starved of processor time, nor in 53 with nodes paused at random. With a SIGCONT sent to the test's stopped programs, 18 of 20 runs failed for just two readers, the Python ones.
- **Cause:** Only SIGSTOP kept those two behind. Once woken they keep up with the writer: in 12 such failures they had every offset of every topic, so there was no loss to tell of.
  What would have woken them in the first failure is not known. The kernel sends SIGCONT to a process group that is orphaned while a member is stopped.
- **Fix:** The Python reader also waits for the end of its input. The test now logs how each program and HTTPS reader ended.
- **Test:** The same, which passes under those signals.
- **Cost:** None.
