# `status` did not warn of clocks that were set back in an outage

**Found by** an independent tester (a model).

**How it showed.** All clocks came back an hour slow from a power cut. Records' times fell by an hour, with no warning.

**Cause.** A replica knew only of steps that it had run through.

**Fix.** It also notes an entry that is dated before the one before it. The log's leads were rejected as the source, since a cold start changes them when no date has moved.

**Test.** `TestClocksSetBackDuringAPowerCutStretchNoDeadline` in `internal/lab/sim`.

**Cost.** None. The note is not in checkpoints: it is lost once every replica has restarted from a later one, and a fall directly after the checkpoint that all start from is missed. A step ahead looks like a longer outage.
