# `publish --json 2>&1` hung on a pipe that was not read

- **Found by:** an independent tester (a model).
- **How it showed:** It ignored SIGTERM and `--timeout`.
- **Cause:** It gave up on its output, and then wrote the error to the same full pipe with no limit.
- **Fix:** A write to standard error is given up after `--timeout`, or 2 s after a signal.
- **Test:** `TestPublishEndsThoughItsErrorsGoToAFullPipe`.
- **Cost:** Each message may wait for that limit, and is then lost. The exit status remains.
