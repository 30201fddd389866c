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
Merging one topic's messages across groups needs tombstones and a common order, and was not built.

## Shared subscriptions

A named consumer's shares cannot have a filter, and fence their old reader at once, which repeats its records in flight whenever a member joins.
So each of 8 shares has an ordinary position, and the session table deals them: a share moves when its member gives it up or is gone.
Each share reads the whole filter, because a read that brings no records does not move a position, and a share without gateways would hold the log for ever. That costs 8 reads of each record.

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
Shared subscriptions, delivery at QoS 2 and WebSockets were not measured.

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
