# A write that was stored offline was refused after a reboot

**Found by** a review, and shown on real processes by an independent tester (a model).

**How it showed.** A gateway's program read the cluster's clock, and ended. Started 20 s later without a link, it stored a write with 15 s to go. After a reboot that write was late at once.

**Cause.** A run that reads no clock assumes that it began when the run before it last saved.

**Fix.** The outbox also keeps the boot and the uptime of that moment, as a run of no writes, which earlier versions pass over. A later run of the same boot counts the time between.

**What cannot be known.** If a reboot also lies between the reading and the write, nothing has counted the time without power. A second off before the write and an hour after it leave the same outbox and uptimes as an hour before and a second after. The write is late in one and timely in the other. Only the gateway's wall clock differs, and trusting that would run writes late on every device that starts with a wrong one. So the write is refused, and its reason is that the time is unknown. It used to be called late.

Two more witnesses were considered. The wall clock could be believed if it agrees with the cluster's both before and after. But a time daemon corrects it in just those boots that have a link, so they say nothing of the one that had none.
And the uptime before a run could count as time since the last save. But an outbox may have been moved to a machine that was up already. Either would run writes late.

**Tests.** In `client`: `TestTheTimeBetweenTwoRunsOfOneBootShortensNoDeadline`, and `TestAWriteStoredOfflineBetweenTwoRebootsIsNotCalledLate`.

**Cost.** An outbox tells 17 runs apart, in place of 18.
