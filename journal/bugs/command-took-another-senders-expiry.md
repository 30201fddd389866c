# A fleet command took the expiry of another sender's command

- **Found by:** an independent test, by a model.
- **How it showed:** A sender with narrower rights had used the same id. `command send --expires 2s` succeeded, and the valve got the command 8 s later. A command without an expiry was born expired. A sender with other rights was refused.
- **Cause:** Format 6 lets several senders' commands have one id. A sender still began by asking for the status of its id, and took the answer for its own earlier attempt. No release had this bug.
- **Fix:** That question now only reads the clock. The first part carries the sender's own expiry, and its answer gives the one that the command has.
- **Test:** `TestACommandOwesNothingToAnotherSendersOfTheSameID`.
