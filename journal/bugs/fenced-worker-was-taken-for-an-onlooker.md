# A fenced worker with the holder 2 was told `ok`

**Found by** the project's tests, run by a model.

**How it showed.** `TestOpenThatLayUnreadFencesNoLaterWorker` failed, and so did seed 712 of the simulator. No release had this.

**Cause.** [The fix for looking at a name](looking-at-a-name-changed-it.md) marked a look by the holder 2, which the protocol lets any client choose.

**Fix.** A look is marked by a value of `made` that is no commit number, and that the protocol gives no other use.

**Tests.** Those two.
