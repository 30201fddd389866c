# A QoS 2 subscriber missed one record in a soak of 0.6.0

- **Found by:** a soak, by a model. Its output is gone, so that record cannot be traced.
- **Reproduced:** Paho for Python subscribed at QoS 2 in a persistent session, and logged each PUBLISH before its library looked at it. Eight meters wrote 400 readings a second, while the primary and the edge were killed and started again.

| subscriber | readings | faults of nodes | missing | of those, never sent to it | twice |
|---|---|---|---|---|---|
| never stopped, one run | 11,521 | 24 | 0 | 0 | 0 |
| stopped 50 or 100 times, four runs | 64,679 | 90 | 1,611 | 0 | 0 |

- **Cause:** each missing record had reached the library, which keeps a message only in memory until its PUBREL. That is the [stated limit](../../docs/limits.md#limits-that-can-lose-or-double-data), and the soak's subscriber had restarted too.
- **A wrong lead:** a first run logged a message only when the library stored it, and one of 179 missing records was not in that log. Paho sends its PUBREC before it stores the message, so the log was moved ahead of both.
- **Fix:** none is possible at the server.
