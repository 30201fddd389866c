# What the fixes of 0.6.0 cost

`d6833629` (0.5.0) and the fixed code ran alternately, three times each, on a machine that ran nothing else. The cluster and the drill shared it.
Each run was two drills. In the first, meters write so rarely that each write needs a session. The second has two fifths of the everyday load, and kills the primary.

| | 0.5.0 | `44b6f031` |
|---|---|---|
| rare writers, p99 | 122 ms in each run | 122 ms in each run |
| everyday load, p99 | 126, 127 and 126 ms | 127 ms in each run |
| processor time of both, with the drill's | 1,888, 1,886 and 1,845 s | 1,862, 1,854 and 1,847 s |

A later commit ran likewise, and every audit passed. The writers' p99 was not kept, by a mistake in the filter for the output.

| | 0.5.0 | `0b655631` |
|---|---|---|
| rare writers, p99 of the consumer's lag | 42, 32 and 40 ms | 36, 40 and 38 ms |
| everyday load, p99 of the consumer's lag | 58, 58 and 61 ms | 57, 56 and 60 ms |
| processor time of both, with the drill's | 1,886, 1,842 and 1,822 s | 1,851, 1,833 and 1,825 s |

No difference shows, nor did one at `78454474`. These loads use neither MQTT, Kafka, HTTPS nor the sink. Where a fix costs something there, its file in [bugs](bugs/) says so.
