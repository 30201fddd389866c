# Gateways of 0.1.0 and 0.2.0 never write again after a restore (open)

- **Found by:** an independent tester (a model).
- **How it showed:** A busy gateway whose session was in the copy had no write acknowledged in 55 s. Later clients go on.
- **Cause:** The restored session awaits a request that the gateway has finished, and answers `gap`. Only later clients know the way out.
- **Fix:** Not yet attempted. For a session from before the last skip, a gap that persists could end the session.
- **Test:** `TestARestoredSessionDoesNotAwaitAFinishedRequest` in `test`, which is expected to fail.
- **Cost:** None.
