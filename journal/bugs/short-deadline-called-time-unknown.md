# A short deadline ended with "the time is unknown", though nothing had failed

**Found by** an independent tester (a model).

**How it showed.** Python writes with deadlines of 1 to 30 ms now and then ended with `TimeUnknownError`, which a program that catches `LateError` does not expect. The Go client had the same rule.

**Cause.** A client puts a deadline on the cluster's clock a little early, by its reading's round trip and up to 4 ms for drift. It took any refusal as late that came before the deadline for a jump of that clock.

**Fix.** Each write remembers how early its deadline may be. A refusal that this explains is called late. The write is still retried while it has time.

**Tests.** `TestADeadlineThatOnlyTheReadingsDoubtHasEndedIsCalledLate` in `internal/gateway`, and the Python test of the same name.

**Cost.** A write can be called late with that much time left, which is at most 1 s.
