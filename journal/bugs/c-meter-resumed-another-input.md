# `meter --resume` skipped the lines of a new input

- **Found by:** an independent test, by a model.
- **How it showed:** A run on a new input ended before it took a line. `--resume` then skipped as many lines as the previous input had, and exited 0. It also exited 0 when an earlier run had had a line refused.
- **Cause:** A write's label was only its line's number.
- **Fix:** The label also has 31 bits of a hash of the topic and the lines so far, and a bit for an earlier failure. `--resume` prints no outcome until the skipped lines match, and fails if they do not.
- **Rejected:** Starting at line 1 on a mismatch, which would double the lines of an input that was only edited.
- **Limit:** A new input that begins with all the previous one's lines passes for the same.
- **Test:** `TestTheCMeterResumesOnlyTheInputThatItWasGiven`.
