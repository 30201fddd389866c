# The last check of 0.7.0

This was an independent test, by a model that wrote none of the code. It ran the unchanged programs as separate processes on one busy machine, at 50 to a few thousand writes/s. Its checkers came from earlier independent tests, or were written for it, and are not in this repository.

**No run lost, doubled or reordered an acknowledged write, or gave a wrong answer.** It found one stop: [disks that are only slow are fenced](bugs/slow-disks-are-fenced.md).

## What was checked

Clients recorded each request and answer. The record was compared with what consumers, and in the first three rows each replica, then showed. A record that was spoiled on purpose failed the main checker.

- P1 to P4, P6, P7 and P9: every acknowledged write is there once, in order, with the numbers of its reply. One that "did not run" is absent.
- P5, P8 and P10: sessions, turns and service with far more gateways than slots.
- Reading: order, positions, shares and "caught up". Commands and fleet commands arrive once.
- MQTT at QoS 1 and 2 with Paho, a Kafka group with kcat, and a backup's contents.

| run | commit | size |
|---|---|---|
| Upgrade from `9cc0fc74` with a rollback, under kills, pauses, cuts and emptied disks, by datagrams, TLS, HTTPS, MQTT and Kafka. Five replicas. | `b853a6e4` | 32 faults |
| The same, with two groups of three | `8faf7ef8` | 44 faults |
| The same clients and faults without an upgrade, two groups | `b6fcc97d` | 50 faults |
| Hung disks or lost large packets, then a power cut of all replicas, and as many old or empty disks as P9 allows. Three and five replicas. | `b853a6e4`, `b6fcc97d`, `8faf7ef8` | 36 rounds, 22 with a fence |
| Healing under faults of sites and machines, with two groups of three, and of five | `b6fcc97d`, `8faf7ef8` | 21 rounds, 11 rebuilds |
| A hung disk recovers during its rebuild, and the power or another replica fails | `b6fcc97d` | 5 rounds |
| Edges reach the replicas unevenly | `b853a6e4` | 11 patterns |
| Python consumers at lossy and frozen edges, and after an outage. Go and Python consumers at 64 kbit/s. | `b853a6e4`, `b6fcc97d` | 3 runs |
| Subscribers at QoS 2 change filters and lose connections, on one group and two | `b6fcc97d`, `8faf7ef8` | 154 breaks |
| `go run ./promisecheck` | `adfdaa39` | 67 checks held |

## Seen once, and not traced

- The view changed 40 times in 24 s when only one replica was reached by most edges, and its disk stalled for half of the time. No write waited over 1.6 s. No other pattern changed it more than twice.
- On two groups, Python consumers fell up to 9 s behind when an edge froze.

## Not checked

- Large fleets, speed, and an overload of processors or links. The only overload was of disks.
- Splits, resizes, salvages, standbys, S3, the PostgreSQL sink, full disks and wrong clocks. The archive was on in one run, but no record had to be read from it.
- Expiries, wills, retained messages and revocations, except by `promisecheck`.
- The fixes `d815abaa` and `8faf7ef8` were in the last runs, but no run aimed at them.

## After the last fixes

Two more fixes of the fence followed. At `9cc6505c` another independent test, by a model, repeated the mixed clients (36 faults), the upgrade from 0.6.0 with a rollback (25 faults), and power cuts with bad disks (15 rounds). No write was lost or doubled. It found [two stops](bugs/fences-that-come-late-or-never.md), which are open.
