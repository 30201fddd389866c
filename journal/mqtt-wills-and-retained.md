# MQTT wills, retained messages, shared subscriptions and delivery at QoS 2

## The problem

In a trial with stock clients, one that set a will could not connect. One that published a retained status connected ten times in 10 s, and stored nothing.
Of the options below only the chosen ones were built. The others were rejected by reasoning, and have no figures.

## Wills

A will must be stored once even if the edge that knew of it has died, and not at all if its client has only moved.

| question | chosen | rejected |
|---|---|---|
| When is it registered? | In the CONNECT. | In a second command: an edge that died in between would have cancelled the old will and set no new one. |
| Who writes the record? | Any edge, with a submit that the state machine takes once. | The state machine: the log is the message store, so every reader would need a new kind of record. The connection's last command: a second path, which saves about 0.1 s. |
| How is an edge's death known? | A lease for each run of an edge, renewed in the log every 2 s while it has watched connections. | The primary's view of its links, which a failover forgets. A lease for each connection, which costs a command for each. |
| How are its connections found? | An ordered index by lease. | The sieve that prunes after a split: it can skip an element that is used meanwhile. |

Ending the 200,000 connections of a dead edge is spread over entries (`go test ./internal/replica/broker -run '^$' -bench DeadEdges -benchtime 1x`, on a shared machine):

| connections ended by each entry | entries | time of each, in three runs |
|---|---|---|
| 256 | 782 | 840, 726, 714 µs |
| 64, chosen | 3,126 | 221, 156, 218 µs |

What went wrong:

- An edge's own CONNECT, by which it stores a forgotten session's last messages, was recognised by its `since` of 0. The simulator showed that a real client of an edge that has just started has that too, and then lost its will. A flag now says it.
- The first version gave up the lease after the edge's links had been closed. The test still passed, in 28 s, by the lease's expiry. With the links kept open it takes 2 s.
- The planted bug "a lease runs out on a full disk" was missed at first, since the story's full disk logged no entries. The story now has an operator's commands.

## Retained messages

They are a copy in the state, ordered by topic. Holding their records in the log would have tied them to every rule of retention.
A subscription that starts in the past would get the latest value and then its history. So the query leaves out what the subscriber will meet in the log, and those records get RETAIN there.
Each group keeps its own gateways' messages, and the edge merges their pages by topic and takes the newest by date. So a cleared topic keeps its time. The first version waited for every group, and so let one that was down stop the others' records. It now waits for 10 s.

## Shared subscriptions

A named consumer's shares cannot have a filter, and fence their old reader at once, which repeats its records in flight whenever a member joins.
So each of 8 shares has an ordinary position, and the session table deals them: a share moves when its member gives it up or is gone.
Each share reads the whole filter, because a read that brings no records does not move a position, and a share without gateways would hold the log for ever. That costs 8 reads of each record.

On a full disk no lease runs out, so a member at a dead edge kept its shares, and their records could keep the disk full. Logging renewals there would grow the log without end, and ending the whole lease would cost an entry for every 64 connections.
So edges call the primary without the log, it names the members at an edge that has missed nine calls of another, and only their end is logged. With real processes, the other member had read all 1,920 records 26 s after the disk had filled.

## Delivery at QoS 2

A packet id that depends only on the record is not enough: after a reconnection another record can get that id first, and the client drops it as a repeat. So the ids are committed first.
Storing which of them have had their PUBREC turned out to be needless, since the position says that.

## WebSockets

`gobwas/ws` works on bytes, so the door keeps its poller and has no goroutine for each connection. The first byte tells HTTP from MQTT, so there is no new port.

## Cost at QoS 1

`bench/peers`, `run -peer harrowgate-qos1 -workload W1 -window 5s`, on one topic and 32 cores, with the commits in turn. The peers `harrowgate-qos1-will` and `-retain` repeat the last two rows.
The host was contended: the machine's processors waited for 17 to 173 s in all during a round. The two commits also differ by other work. Every acknowledged write was stored.

| three runs | thousand writes/s | servers' µs for a write | of that, the primary's apply lane |
|---|---|---|---|
| before, `b77887b7` | 190, 135, 165 | 60, 72, 66 | 1.5, 1.9, 1.7 |
| after, `4130f1bb` | 103, 165, 182 | 79, 68, 64 | 1.9, 1.8, 1.7 |
| with a will on each connection | 92, 153, 216 | 78, 70, 58 | 2.0, 1.9, 1.6 |
| with every message retained | 100, 118, 153 | 91, 86, 84 | 4.0, 3.9, 3.7 |

Any cost of the unused features, or of wills, is within that noise. Retaining costs about a quarter more processor time, and doubles the apply lane's.

## Cost of the ways to deliver

One MQTT.js client read a backlog of 20,000 records of 190 bytes. It shared three cores of a busy machine with the edge and three replicas. The four ways took turns.

| three runs | thousand records/s | edge's µs for a record | replicas' |
|---|---|---|---|
| QoS 1 | 57, 53, 43 | 6.5, 6, 9 | 20, 22, 26 |
| shared, with one member | 43, 40, 46 | 12, 11.5, 9.5 | 32, 30, 27 |
| over a WebSocket | 17, 17, 17 | 24, 24, 25 | 60, 42, 61 |
| QoS 2 | 1.8, 2.0, 1.9 | 76, 77, 78 | 212, 248, 242 |

An earlier sitting, with 60,000 records and beside other tests, gave QoS 2 only 0.9 in both its runs, and WebSockets 13 and 23. Neither has been profiled or tuned.

## Stock clients

One run on three replicas and two edges, with one edge killed twice and the primary once, while six Paho clients (three over WebSockets) published 1,200 messages at QoS 1. The log had 1,201.

| client | result |
|---|---|
| MQTT.js over a WebSocket, and Paho for Python, at QoS 2 | Each got exactly the log's 1,201, in order. |
| Two MQTT.js members of a shared subscription | 401 and 801, with none missing. |
| The six publishers, with retained wills | No will was stored, and each status was `online`. |
| `mosquitto_sub` with a will, killed with its edge | Its will was stored once, after 20.3 s. |
| A Mosquitto bridge with default notifications | Its retained message arrived, and its will after it was killed. |
| Node-RED, subscribed at QoS 2, publishing retained | It answered a command after the kills. |
| `mosquitto_sub -c -q 2` | It printed "The connection was lost" at the first kill, and got nothing more. It exits in the same way when Mosquitto is killed under TLS. |

## An independent test

A model that had written none of this ran MQTT.js 5.18, Node-RED 4.1, Paho for Python, `mosquitto_pub` and a Mosquitto bridge through killed and frozen edges and primaries, power cuts, splits, a restore and a revocation.
They used wills, retained messages, shared subscriptions, QoS 2 in both directions, topic aliases, WebSockets and a fresh response topic for each request. Their acknowledgements were compared with the log, and the log with what subscribers got.
Four bugs gave wrong answers. None shows with a client that is written by hand from the standard, as the simulator's is:

- [MQTT.js never came back after a refusal.](bugs/mqtt-passing-refusal-is-final.md)
- [Node-RED dropped commands that matched two filters.](bugs/mqtt-two-identifiers-dropped.md) Another model found this one.
- [A connected device's status said `offline`.](bugs/mqtt-will-of-a-client-without-identifier.md)
- [A message at QoS 2 was lost after a split.](bugs/mqtt-session-absent-on-several-groups.md)

### The interoperability suite

Eclipse's `paho.mqtt.testing` could be read here, but not fetched. So its 38 cases were written anew for a bare client with gateways' credentials, partly from memory.
They give Mosquitto 2.0.11 30 and version 0.4.0 18, which are the figures reported earlier for the suite itself. This version passes **27**: all 11 for MQTT 3.1.1, and 16 of the 27 for MQTT 5.

| cases that fail | why |
|---|---|
| Retained messages, payload format, subscription options, flow control to the client | Only the QoS of delivery: records do not keep the one that they were published with. |
| User properties | The edge adds its own. |
| Refused subscription | It wants 0x80, and gets 0x87. |
| Shared subscriptions | Its clients both publish and share, and no role may do both. |
| Subscription identifiers | It wants one copy with both, and a gateway's `a/#` to match `a`. Mosquitto fails it too. |
| The server's topic aliases, the server's keep-alive, closing at the Receive Maximum | The edge does none of these. Nor does Mosquitto. |

### The death of 200,000 connections

`go run ./bench/wills` kills edges whose clients all have retained wills, while other gateways write 2,000 times a second through the one that is left. A process here may have 20,000 open files, so 200,000 clients took eleven edges, which were killed together.
These are single runs, with all nodes and clients on three cores of a busy machine. The figures are the p99 of each 5 s, in milliseconds.

| clients | before | as the edges die | while their connections end and the wills are stored | afterwards | wills stored, once each |
|---|---|---|---|---|---|
| 18,000 | 18, 9, 10 | 10, 11, 10 | 39, 24 | 7 to 12, and once 236 | 19 to 20 s after the death |
| 200,000 | 17, 17, 40 | 118, 10, 13 | 62, 20, 64, 96, 57 | 9, 63, 16, 10 | 18 to 38 s after |

The median stayed between 4 and 7 ms, but for 12 while the same cores closed 400,000 sockets. No write waited over 133 ms while the wills were stored. So writes go on, but the p99 rises by about 50 ms; how much of that is the shared cores is not known.

### What was not built

| gap | why |
|---|---|
| Response topics that go by themselves | Deleting released topics would not help. A gateway's hold keeps a response once its filter's position has given way, so it is never released. And each deletion makes readers' notices of loss vaguer. It needs topics that are declared to be temporary. |
| `a/#` matching `a` for gateways | A gateway's position outlasts its sessions and certificates, and its prefix cannot change. A narrower certificate would then be refused for good, or would get its commands again. |
| A burst of over 16 MiB at QoS 2 | Its PUBRELs lie behind the messages, so any bound cuts some burst. MQTT 5 has the server close such a connection much sooner. |
| A refused message in MQTT 3.1.1 | The only other answer is a PUBACK, which would say that it was stored. |
