# A mended segment still made the next restart find damage

**Found by** the simulator, in a new story that restarts a replica after each pass of its scrubber.

**How it showed.** The last block of the newest segment became unreadable. The replica fetched its entries again and called its disk whole. After a power cut the disk counted as damaged.

**Cause.** Such a block may hide later entries, and nothing on the disk said that there were none. Unreadable blocks after the last entry were never looked for.

**Fix.** The scrubber reads that unused end too. A newest segment with damage is closed, and the meta record names it beside the op at which the log then ended. Release 0.5.0 ignores that field, and clears it.

**Tests.** `TestAnUnreadableEndOfTheNewestSegmentIsNoDamageOnceTheScrubHasSeenIt` and `TestARestartFindsNoDamageThatTheScrubHasPassed` in `internal/lab/sim`.

**Cost.** One of the scrubber's reads in sixteen.
