# Middling holders cost every meter its commands

**Found by** an independent test, by a model.

**How it showed.** Under a limit of 4 MiB, one holder had 24 MB unread, twenty had 500 KB each, and 30 meters had 36 KB in all. All 30 lost their commands, in 4 of 4 runs.

**Cause.** The primary ranked holders by 16 samples of the log, and gave up everything after three rounds. Sixteen places see at most 16 holders whose records lie in runs.

**Fix.** It [counts the held records](../sparing-commands.md#giving-up-the-largest-holders-first), and goes on for as many rounds as that takes.

**Test.** `TestSmallInterestsOutlastAnyNumberOfLargerOnes`, which failed before with 100, 800 and 4,500 holders.

**Cost.** A round reads up to 128 MiB. Millions of equal holders take many rounds.
