# What the fixes of 0.6.0 cost

`d6833629` (0.5.0) and the fixed code ran alternately, three times each, on a machine that ran nothing else. The cluster and the drill shared it.
Each run was two drills. In the first, meters write so rarely that each write needs a session. The second has two fifths of the everyday load, and kills the primary.

| | 0.5.0 | `78454474` |
|---|---|---|
| rare writers, p99 | 122 ms in each run | 122 ms in each run |
| everyday load, p99 | 127 ms in each run | 126 to 127 ms |
| processor time of both, with the drill's, median | 1,840 s | 1,826 s |

No difference shows. These loads use neither MQTT, Kafka, HTTPS nor the sink. Where a fix costs something there, its file in [bugs](bugs/) says so.
