# `publish --json` ignored SIGTERM and `--timeout` while its output was not read

- **Found by:** an independent tester (a model).
- **How it showed:** It ended only at a second signal.
- **Cause:** It printed under the lock that its watcher and the clients' callbacks need.
- **Fix:** A write to the output is given up once nothing has been taken for [360 times](publish-gave-up-on-slow-reader.md) `--timeout`, or for 2 s after a signal. The command then fails and says so.
- **Test:** `TestPublishEndsThoughItsOutputIsNotRead`.
- **Cost:** Outcomes are printed 4 KiB at a time.
