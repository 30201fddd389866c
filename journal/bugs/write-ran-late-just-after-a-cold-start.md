# A write ran late just after a cold start

- **Found by:** the simulator: seed 280437015 at `977cd489`.
- **How it showed:** A write took effect 40 ms after its deadline, just after every replica had lost power. Their clocks had been set back shortly before.
- **Cause:** Since `79358de8` a primary [left its own guess out](cold-start-guessed-by-an-old-lead.md) when it judged whether clocks had been set back. The seed passes with that one rule off. Why the guess was needed here has not been traced further.
- **Fix:** That rule is undone.
- **Test:** `TestAWriteJustAfterAColdStartDoesNotRunLate` in `internal/lab/sim` replays the seed.
- **Later:** [A lost count now ends every earlier deadline](../lost-count.md), and the guess is gone.
