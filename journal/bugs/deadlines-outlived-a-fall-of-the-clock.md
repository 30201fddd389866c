# Deadlines were stretched when the cluster's clock fell

**Found by** an independent tester (a model), and in part by an earlier review.

**How it showed.** After a restore had set the clock back 10 minutes, a running gateway's new writes had 10 minutes too long. After the clock lost 20 s in an outage,
a write whose deadline was an hour before its client's start ran, and so did one that had fallen due in the outage.

**Cause.** A reading of the cluster's clock was kept for five minutes, through any outage. A write was stamped once, and a deadline before the client's start was moved up to that start.

**Fix.** A reading lasts 10 s and four round trips, is renewed in the background while in use, and is dropped on a new connection or when a session is given up.
Each copy of a write is stamped from the gateway's own count, and one that is sent after its time has a deadline that has always passed. An outbox keeps that count for as long as
the boot lasts, so writes that were in flight at a restart wait for a new reading.

**What remains.** A copy that was sent in time, and waits in an edge or a link while the clock falls, has only its stamp.

So has a write whose gateway rebooted, or an HTTPS call's `deadline`. Such a write ran late if every replica and edge was down too and most wall clocks were set back by less than the outage.
An outage of 25 s with clocks set back by 24 s leaves the same disks, counts and readings as one of 1 s with right clocks, and a deadline of 15 s must hold in the second. The gateway's wall clock is no witness, since many start with a wrong one.
The only safe rule ends every pending deadline after every such outage. That was first rejected, and [is now the rule](../lost-count.md). `TestClocksSetBackWhileNothingRunsStretchNoDeadline` in `internal/lab/sim` shows it. An HTTPS `deadline` is a date, so its repeats still go by the wall clocks.

**Tests.** `client/lateness_test.go`, `TestAWriteThatWasDueBeforeItsClientBeganHasExpired`, and Python's `test_a_reading_is_soon_too_old` and `test_a_repeat_after_its_deadline_cannot_run_by_any_clock`.

**Cost.** A ping every 5 s from a gateway that writes with deadlines. In Python, a round trip every 10 s.
