# Wake-ups overtook held answers, and C meters stopped registering

- **Found by:** an independent test, by a model. No release has it.
- **How it showed:** With syncs of 300 ms and five commands a second, later commands to C meters by UDP waited 7 to 9 s. Meters of 0.7.0 did the same.
- **Cause:** The answer *registered* [waited for the disk](crash-in-a-broadcast-left-listeners-deaf.md), and wake-ups did not. A C meter takes a wake-up without that answer for a refusal, and doubles its pause each time.
- **Fix:** The edge sends a held answer just before any other reply to that request. Holding the wake-up too would have delayed commands by a sync. Those commands now wait 0.1 s.
- **Test:** `TestAHeldAnswerIsSentOnceAndBeforeAnyWakeUp`.
- **Cost:** A few small allocations for each registration by UDP, and the relay's lock once for each batch of them; not measured. A listener that gets such an answer and loses the wake-up is not recalled if the edge crashes before that save.
