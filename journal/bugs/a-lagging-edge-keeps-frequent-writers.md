# An edge that lags keeps gateways that write often

- **Found by:** an independent test, by a model.
- **How it shows:** One of four edges had its link capped at 400 kB/s. Meters that wrote every 0.5 s had a p99 of 12.7 s. At the same rate from meters that wrote every 2 s, it was 4.0 s.
- **Cause:** An edge [passes a gateway on](../passing-gateways-on.md) only if none of its writes is pending. One whose interval is shorter than the queue always has one.
- **Test:** `TestGatewaysThatWriteOftenLeaveAnEdgeThatLags`, which is expected to fail.

## The attempt

A gateway moves only in silence. So the edge ignored its new writes until the earlier ones had been answered, and then spared it for a while, in case it has no other edge.
That is the commit "Pass on gateways that have writes pending". These are single runs, and the real ones were on a busy machine.

| spared for | simulated p99, s | real p90; p99 |
|---|---|---|
| as it is | 7.3 | 2.2; 12.3 |
| 5 s | 4.5 | 1.0; 12.1 |
| 2 s | 4.0 | |
| **1 s, as committed** | 2.5 | 0.14; 1.4 |
| not at all | 1.3 | |

Gateways that knew only the capped edge had a p99 of 16.0 s in place of 15.2.

**Why it was taken back.** With it, `TestReplicasThatReturnFetchLittleFromAStraggler` failed: the straggler served 11% of all that replicas sent, where 8% is allowed and it had been 2%.
The two runs hardly differ until the replicas return, and then the straggler sends 113 MB/s for a second. So the change probably only exposes a weakness there: the primary names its straggler anew in each tick, and may name none just as a fetch begins. That was not traced. Mend it first.
