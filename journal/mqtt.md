# MQTT

Gateways already have MQTT libraries, and nothing but `curl` could talk to the cluster. The aim was one more door on the same rights, queues and log,
with a QoS 2 that holds when a node dies. [The reference](../docs/reference/mqtt.md) says what it does.

## Choices

| question | chosen | not chosen |
|---|---|---|
| Where a session lives | In a table of the broker, by credential and client identifier. A message and its packet id are one command. | A slot of the client table: a connected client that is idle would hold it, or lose its packet ids with it. |
| When PUBCOMP is sent | After the release is committed. | Before, which saves a round trip: the client may then reuse an id that the cluster still holds, and lose a message. It is a planted bug. |
| Where `since` comes from | A barrier before the handshake, shared by the sockets that came together. | The edge's last commit number, which can lag by longer than a client takes to change edges. Its CONNECT was then refused. |
| Ids that a restarted client never releases | Dropped when they block it, at a ping, which comes behind all that it had to send again. | A timer: the link may have died before the client could name them, and the message would be stored twice. |
| A gateway's position | It outlasts the session. | Ending with a clean session, as the standard has it: commands that were held for the gateway would never be delivered. |
| Reading sockets | A goroutine for each connection. | The poller of the TLS door, which is cheaper (below) but tied to that door's frames. |

## What the simulator found

It drives the door in every fifth seed, and catches all 14 bugs planted in it, one of them only by a story. It found two real stops:

- A subscriber whose position held a full disk could not log its CONNECT, so it could never free the disk.
- A client that used a held id for a new message could wait for ever.

## Paho through kills

`go test ./test -v -timeout 20m -run PahoClients -mqtt-clients 1000 -mqtt-kills 200` kills edges and primaries by turns under 1,000 clients at QoS 2.
Four messages in a row have the same payload.

| client | messages | connections | stored twice |
|---|--:|--:|--:|
| Paho for Python 1.6.1 as it is | 498,693 | 33,641 | 1,391, of 457 clients |
| the same, with the test's `Client` | 410,229 | 30,630 | none, and all in order |

The first guess at the doubles was the test's own script, whose threads died of an uncaught error. That was a fault, but it could not add a message.
The cause is in Paho: each try to reconnect resets its messages, and the second turns "send PUBREL again" into "send PUBLISH again". The run logged
3,254 of those, and no client had more doubles than it logged. The others were still held, and were taken as repeats.

The cluster could hide this by remembering released ids with their digests. But the same bytes come from a correct client that reuses an id for an equal
payload, such as one that restarts and says "up" again, and that message would be lost. So the cluster follows the standard, and the reference warns.

## Speed

On an idle 32-core virtual machine, at `619d284`: `bench/peers` in 3 s windows, with 2,000 connections and five synced nodes each, in turn. Every count was exact.
The host withheld processors in the first two rounds of Harrowgate and NATS, and hardly at all in the third.

| peer | W2 (16 in flight), thousand writes/s | its p99, ms | its CPU s a million | W1 (one in flight), thousand writes/s |
|---|---|---|---|---|
| QoS 1 | 638, 565, 695 | 95, 96, 85 | 24, 25, 21 | 171, 175, 216 |
| QoS 2 | 330, 318, 323 | 141, 139, 123 | 40, 41, 42 | 84, 105, 107 |
| NATS, 8 streams | 134, 130, 147 | 416, 436, 401 | 143, 137, 131 | 70, 79, 82 |
| NATS, one stream | 43, 41, 38 | 921, 893, 934 | 150, 154, 161 | not run |
| RabbitMQ, 10 queues | 86, 102, 107 | 516, 421, 389 | 246, 228, 223 | 63 (one run) |
| RabbitMQ, one queue | 21 (one run) | 1,542 | 385 | not run |

QoS 1 is 4.3-4.8 times the best peer in W2, and 2.2-2.6 times in W1, where the aim is 2. **QoS 2 is 46-56% of QoS 1, where the aim is 70%.** It has twice the packets and waits for
two commits, and the generator's own cost rises by half. An edge's profile is over a third system calls, with a goroutine started for each event. The door's cost was not cut.

### On four busy cores

These earlier figures are from four cores of a machine that was busy with other work (load 54 to 115 on 32 cores). The servers and the generator shared them.
Runs alternated.

`bench/peers`, `W2` with 200 connections of 16 writes in flight, five synced nodes each:

| peer | writes/s in each run | p99 ms, median | CPU s a million, median |
|---|---|--:|--:|
| QoS 1 | 64,104; 76,246; 64,862 | 98 | 40 |
| QoS 2 | 47,407; 47,040; 38,391 | 119 | 58 |
| NATS, one stream | 32,979; 27,874; 28,322 | 200 | 88 |
| NATS, 8 streams | 33,342; 28,395; 35,447 | 263 | 93 |
| RabbitMQ, one queue | 17,741; 18,451; 16,239 | 259 | 189 |
| RabbitMQ, 10 queues | 20,949; 18,381; 20,974 | 267 | 176 |

By medians QoS 1 is 1.95 times the best peer, where the aim is 2. QoS 2 is 73% of QoS 1, where the aim is 70%, but in single rounds it was 74%, 62% and 59%.
RabbitMQ's count was short in these runs because it was read too soon. It is exact in two later runs that wait for it.

`crowd` with 15,000 connections at one edge, each writing every 2 s, with no delay on the links:

| door | p99 ms in each run | edge's cores | KiB an idle connection |
|---|---|--:|--:|
| MQTT | 45; 25; 97 | 0.78-0.87 | 23-24 |
| TLS | 20; 19; 31 | 0.50-0.54 | 18 |

The aim is a p99 within 25% of the TLS door's with 100,000 clients on `steady`'s links. That has not been run, and these figures do not suggest it.
The likely cause is that the TLS door reads and answers many sockets in one turn, while this one wakes goroutines for each message. Sharing its poller is the next thing to try.
