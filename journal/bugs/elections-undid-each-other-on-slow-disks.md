# Elections undid each other on slow disks

**Found by** an independent tester (a model).

**How it showed.** With syncs of a second on every replica, no write was acknowledged for 45 s and more, while the view rose by 80. With replicas 300 ms apart, a failover took over 25 views.

**Cause.** Every timer of an election or a handover was a constant, although each step waits for a sync and a round trip. Rivals stood before the first candidate's invitation could leave. A winner was tried and replaced before it had committed anything.

**Fix.** `vsr/tempo.go`. Beats carry the time of writes, and echoes for round trips. The timers add what a *quorum* needs beyond 20 ms, so one slow replica cannot excuse itself. Nobody stands while a live peer does. A slow quorum's term lasts 30 steps before any trial.

A first version gave a candidate eight times the measured write, whatever happened. The simulator found that one stalled write then kept a hopeless cold start open for minutes. The extra time now runs only while a beat says that the view is being saved.

**Tests.** `internal/lab/sim/tempo_test.go`, which requires progress while the fault lasts.

**Cost in failover time.** None is added while a quorum's writes and round trips take under 20 ms, with one exception. If the first candidate cannot win, the next waits until it withdraws (300 ms at first) or falls silent (150 ms), where it waited 50 ms for each replica ahead of it.
In the simulator, the longest gap between answers around a handover, a crash or a cold start is 2 to 3 s with syncs of 250 ms, 8 to 10 s with 1 s, and 60 to 80 s with 6 s. A failover among replicas 360 ms apart takes 1.6 s.
With slow disks a bad primary stays for 30 steps. A beat is 56 bytes longer. Replicas of 0.3.0 send no times and count as quick, so the fix needs most replicas upgraded.
