# The recall ended before the field could be reached

- **Found by:** an independent test, by a model.
- **How it showed:** All edges lost power, and their link to the field returned 30 s after they did. Listeners by UDP, and Python's, heard no command for minutes.
- **Cause:** The edge recalled them at 0, 5 and 20 s, and then forgot them, though nobody had come back.
- **Fix:** The rounds go on for 30 minutes, by when every listener has checked by itself. They are 5 s apart, or a third of the time so far. A listener by UDP that has registered again is left out.
- **Test:** `TestARecallGoesOnUntilEachListenerHasReturnedOrWouldHaveChecked`.
- **Cost:** About 20 rounds in place of 3. A TCP client returns from a new port, so its old one gets a SYN in each round: about 2.5 kB for each restart.
