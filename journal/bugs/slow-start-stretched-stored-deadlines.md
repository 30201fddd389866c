# A slow start stretched the deadlines in an outbox

**Found by** `promisecheck`, on a loaded machine.

**How it showed.** A record was made 18 ms after its deadline. The gateway's first client had stored the write and been killed, and its second client sent it.

**Cause.** An outbox carries a deadline to the next run as an uptime. A client read its running time and then the uptime, and took both for one moment.
Any pause between the two was added to every deadline that this run left to a later one. A program's first client reads the boot id from a file just there, so on a busy machine the pause was long.

**Fix.** `steady` reads the uptime between two readings of the running time, up to four times until they are within 0.1 ms, and reports what doubt is left.
A deadline is stored by the earliest that the uptime can have been, and taken up by the latest. Converting the outboxes of 0.3.0 had the same gap, and now errs on the safe side too. A suspend is taken at its least, so that no pause counts twice, which can lengthen a deadline by the time that one reading takes.

**Tests.** `TestASlowStartStretchesNoStoredDeadline` in `client`, and `TestStartBoundsTheUptimeDespitePauses` in `internal/base/steady`.

**Cost.** A stored deadline ends earlier by the doubt, which is under 0.1 ms unless all four readings were held up.
