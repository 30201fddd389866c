# `publish --deadline` stored lines that had waited too long

**Found by** an independent tester (a model).

**How it showed.** With the link down for 5 s and `--deadline 1s`, lines 65 to 100 of a pipe were stored 5 s after they came. So were those that did not fit the queue of 4,096.

**Cause.** Only the first 64 reads were timed. After them a line's time was that at which it left a buffer of 1 MiB.

**Fix.** A goroutine reads a pipe up to 64 KiB ahead and times each read, and a line has the time of the read that brought its end. What comes while it cannot read
counts from when it stopped. A file is read 4 KiB at a time, and the time spent connecting counts for all its lines.

**Tests.** `TestLinesThatWaitInPublishAreNotStoredLate`, and `publish_input_test.go`.

**Cost.** Arrival in a full pipe cannot be seen, so some timely lines of a producer that outruns the cluster are refused.
