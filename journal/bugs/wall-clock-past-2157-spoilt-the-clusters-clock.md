# A wall clock past 2157 spoilt the cluster's clock

**Found by** an independent test, by a model.

**How it showed.** One replica of five started with its clock at 2165, and led. Once that clock was corrected, the replica stopped with "state differs". From then on the cluster refused every write with a deadline, and took live commands for expired. A gateway with such a clock hung.

**Cause.** From March 2157 on, Go's `time.Now` has no monotonic reading. Package `steady` took that as the sign of a test's fake clock, and counted by the wall clock. So did every `time.Since` of a process's start.

**Fix.** `steady.Stopwatch` reads the runtime's monotonic clock if it is made at such a date. Clients and the cores of replicas and edges count with it. An edge's pauses that are worked out from two readings are bounded.

**Test.** `TestAWallClockPast2157MovesNoRunningTime` in `internal/base/steady`.

**Limits.** Other timers still use `time.Now`, so one that is running at the correction can end early or late. A cluster whose clock has already been spoilt is not mended.
