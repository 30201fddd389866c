# What format 5 costs the main job

Format 5 adds checks to the write path: headers and expiry, view ids, and the clock's margin. The question was whether a plain write became slower.

The load was a drill of 120,000 gateways with uneven traffic, at 60,000 writes/s for 50 s, with the primary killed. Both versions ran in turn on one machine of 32 cores, three times each.
Every run stored 2,548,811 writes and passed its audit.

| | `c38d5cd4` | `3f28bfbe` |
|---|---|---|
| p50, ms | 111, 105, 97 | 105, 98, 95 |
| p99, ms | 2,160, 248, 223 | 244, 223, 217 |
| processor time of the whole machine, s | 1,153, 1,105, 1,162 | 1,063, 1,170, 1,161 |

No difference shows. The machine's host was contended, and the drill ran behind its schedule in every run, by 0.9 to 11 s at p99. So this would miss a change of a few percent, and the first run's 2,160 ms says nothing about its version.
Peak rates, reads, MQTT and HTTPS were not compared.
