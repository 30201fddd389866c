# `consume --follow --exec` stopped behind an unread line

**Found by** an independent test, by a model. No release had it.

**How it showed.** A device's handler printed five bytes into a pipe whose reader was away. After `--timeout` the device ran no further command, and said nothing.

**Cause.** The position moves only once that pipe is empty. So that a busy pipe could not put that off for ever, `consume` waited for it after the timeout, without a limit.

**Fix.** It waits only while the pipe is being read. The position still stays until the pipe is empty.

**Test.** `TestADeviceRunsItsCommandsThoughNobodyReadsItsLog` in `test`.
