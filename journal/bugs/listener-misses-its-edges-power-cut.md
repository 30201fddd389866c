# A listener does not notice that all its edges have lost power (open)

**Found by** reading the code, by a model.

**How it shows.** The edges forget the listener, and send it nothing. A command waits for its next check: up to 7 minutes by TCP, and 10 by UDP. A change of the gateway's address does the same, and by UDP so does a crash of all three edges.

**Cause.** Until it sends something, such a gateway sees exactly what an idle one sees.

**Tried.** Checking more often, in the simulated month of `TestWhatAnIdleListenerCostsItsSIMAndWhetherItIsWoken`:

| a check every | MB a month by TCP | by UDP | every command within a minute |
|---|---|---|---|
| 7 or 10 minutes, as now | 1.8 | 1.8 | no |
| 3 minutes | 3.6 | 5.6 | no |
| 1 minute | 9.9 | 16.6 | only by UDP |
| 30 s | 19.4 | 33.1 | yes |

Each breaks the stated 2 MB a month for every gateway, so the default stays. `KeepAlive` makes that trade for those who want it.

**Not built.** An edge could keep its registrations on disk, and dismiss them when it starts. That stores each gateway's reply key, and costs a write for each registration.
It would help only by UDP, since a TCP connection cannot be taken up again, and not if the edges stay down or the gateway's address changes.

**Test.** `TestAListenerSoonHearsACommandAfterAllItsEdgesLostPower`, in `internal/gateway/consumer`, is expected to fail.
