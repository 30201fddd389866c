# A time that the clocks jumped over counted as an occurrence

- **Found by:** an independent test, by a model.
- **How it showed:** The clocks were an hour slow for 8 s, after the wanted time. `restore --until T --after-clocks-fell` gave the state at the end of those seconds, with later writes in it. Without the flag, `restore` said falsely that T had come again.
- **Cause:** The search for the last occurrence took the whole extent of a rise, with its leaps.
- **Fix:** It takes only the times that went by. So that this includes those of an idle log, a step of the date is a leap only if the lead changed there.
- **Test:** `TestATimeThatTheClocksJumpedOverIsNoOccurrence` and `TestATimeThatWentByInAnIdleLogIsAnOccurrence`.
- **Cost:** The flag refuses a time that lies in an outage of all nodes, or in an idle stretch of over 10 s that 0.7.0 copied. The last time before that stretch gives the same state.
