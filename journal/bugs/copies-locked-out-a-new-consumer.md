# Copies that freed nothing locked out a new consumer

**Found by** an independent tester (a model). It came with the [bound on copies](kept-copies-filled-backups-file-systems.md); the last release fails in another way.

**How it showed.** The log began with 24 MB that no named consumer followed, and another program left 4 MiB on the backups' file systems. The primary copied 2.8 MiB and gave up.
`consume --name` then failed, so the only remedy was to discard the records.

**Cause.** Copies stop at the last sixteenth of the reserve, but no position could be opened within the last eighth.

**Fix.** An open that makes the first position over the records that hold the log is logged, within its allowance, until a sixty-fourth of the reserve is left.
Allowing every step of the reader that holds the log was tried: one that reconnected in a loop took the space for remedies.

**Test.** `TestCopiesThatFreeNothingLeaveSpaceForANewConsumer` (`internal/replica`).

**Cost.** With under a sixty-fourth left, a new consumer is still refused. So is a new MQTT session within the last eighth, since it must connect first. No format change.
