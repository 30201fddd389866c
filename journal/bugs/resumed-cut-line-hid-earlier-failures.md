# A resumed cut line hid the failures before it

**Found by** an independent tester (a model), by reading the code. A test confirmed it.

**How it showed.** An outbox held the start of a line and, from a resumed run, the whole line. An earlier line of that input then failed, and was missing from `F.failed`.

**Cause.** A line number that did not rise was taken for the start of another input, and only the latest input's failures are listed.

**Fix.** A line that has the number and topic of the one before it, and extends its text, belongs to the same input.

**Test.** `TestALineThatWasCutAndResumedBeginsNoNewInput`.

**Cost.** None. The rule does not hold for an input's first line: see [stored-line-was-named-as-failed.md](stored-line-was-named-as-failed.md).
