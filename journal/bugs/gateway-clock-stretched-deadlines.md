# A gateway's own timer stretched its deadlines

**Found by** an independent tester (a model).

**How it showed.** After a minute of slewing at chrony's limit, a write with a deadline of 1 s ran 3.5 s later, in Go and Python. In a container whose uptime starts anew,
a write that was stored with 3 s to go ran after a restart 10 s later.

**Cause.** The clients counted by `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME`. A time daemon runs both up to a tenth fast, and a time namespace shifts them under the same boot id.

**Fix.** They count by `CLOCK_MONOTONIC_RAW` plus suspends, less the namespace's offset (`steady.Unslewed`). A crystal may run slow, so 200 ppm are taken off the time left.
The new uptime goes by another boot id, and an outbox's runs on the old one are converted. Other systems have no such clock. There the error is bounded by a reading's life, now 10 s.

**Tests.** `TestUptimeCountsSuspendsButNotSlewsOrANamespacesOffset`, `TestARunOnTheFormerClockOfUptimeKeepsItsDeadlines`, and Python's `test_a_slew_does_not_move_real_time`.

**Cost.** The Go client reads its clock by a system call. A deadline of a day is 17 s earlier.
