# A node that a test had paused could still answer

- **Found by:** the project's own tests.
- **How it showed:** `TestRatisCacheExpiresBeforeTheRetry` got an answer from five paused replicas, on a busy machine. In the same run a test of a paused edge never saw the loss that it awaited.
- **Cause:** The harness returned once it had sent SIGSTOP. Other threads of the process run on until the one that takes the signal is scheduled.
- **Fix:** On Linux, `Pause` waits until the kernel reports the whole process stopped. No test was changed.
- **Test:** Those two. The race itself was not staged.
- **Cost:** None.
