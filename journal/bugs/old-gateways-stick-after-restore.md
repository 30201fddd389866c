# Gateways of 0.1.0 and 0.2.0 never wrote again after a restore

- **Found by:** an independent tester (a model).
- **How it showed:** A busy gateway whose session was in the copy had no write acknowledged in 55 s. Later clients went on.
- **Cause:** The restored session awaits a request that the gateway has finished, and answers `gap`. Only later clients know the way out.
- **Fix:** `broker/restored.go`. The primary ends a session that has run nothing since the last skip, once it has met a gap three times over 3 s. It logs the command that an operator would, so no format changes.
  The receipt contradicts what the gateway was told, so it reports its writes in flight as unknown and registers anew. After a mere power cut the receipt agrees, and nothing is in doubt.
- **Test:** `TestARestoredSessionDoesNotAwaitAFinishedRequest` in `test`. It used to judge the first answer. A single gap is also what a lost packet gives, so it now repeats as those clients do, and requires the receipt.
- **Cost:** Such a gateway waits 3 s. One that cannot get its oldest write through for that long, right after a power cut, has to register again.

**Since format 5.** That watch is deleted. A salvage forgets every session, so such a gateway is told that its session has ended, and registers anew. See [going back in time](../going-back-in-time.md).
