# MQTT

Gateways already have MQTT libraries, and nothing but `curl` could talk to the cluster. The aim was one more door on the same rights, queues and log,
with a QoS 2 that holds when a node dies. [The reference](../docs/reference/mqtt.md) says what it does. [Positions](mqtt-positions.md) and [stock clients](mqtt-stock-clients.md) have pages of their own.

## Choices

| question | chosen | not chosen |
|---|---|---|
| Where a session lives | In a table of the broker, by credential and client identifier. A message and its packet id are one command. | A slot of the client table: a connected client that is idle would hold it, or lose its packet ids with it. |
| When PUBCOMP is sent | After the release is committed. | Before, which saves a round trip: the client may then reuse an id that the cluster still holds, and lose a message. It is a planted bug. |
| Where `since` comes from | A barrier before the handshake, shared by the sockets that came together. | The edge's last commit number, which can lag by longer than a client takes to change edges. Its CONNECT was then refused. |
| Ids that a restarted client never releases | [Kept, up to 1,024](bugs/mqtt-held-ids-dropped-or-blocking.md), and then new messages are refused. | A timer: the link may have died before the client could name them, and the message would be stored twice. |
| A gateway's position | It outlasts the session. | Ending with a clean session, as the standard has it: commands that were held for the gateway would never be delivered. |
| When a consumer's position is made | After its subscription is committed, and only while a session has that. | Before, which saves a commit but [leaves positions behind](#positions-that-were-left-behind). |
| Reading sockets | The TLS door's poller, with up to 32 clients in one turn at the core. | A goroutine for each connection and for each event, which was built first. It took [twice the edges' processor time](#a-hundred-thousand-clients). |
| Receive Maximum | 32, so that one command can release 16 ids and store 16 messages. | 16, the number of held ids. A client that obeys it sends no message until a PUBCOMP has come. |

## What the simulator found

It drives the door in every fifth seed, and catches all 14 bugs planted in it, one of them only by a story. It found two real stops:

- A subscriber whose position held a full disk could not log its CONNECT, so it could never free the disk.
- A client that used a held id for a new message could wait for ever.

## Positions that were left behind

A consumer's position was opened before its subscription was stored. If the connection ended in between, nothing advanced or deleted the position, and it held the log for good.
Forty consumers each sent a SUBSCRIBE and hung up within 20 ms. Then half came back and unsubscribed, and half started clean. At `10aeef3` that left 22 positions, and at `d19a25a`, which has `83e3d92`, none.

## Paho through kills

`go test ./test -v -timeout 20m -run PahoClients/C -mqtt-clients 1000 -mqtt-kills 200 -mqtt-record DIR` kills 100 edges and 100 primaries by turns under 1,000 clients at QoS 2, in MQTT 3.1.1.
Four messages in a row have the same payload. These runs had the servers of `d19a25a`, on four cores that they shared with the clients, and the large ones took 8 to 10 minutes.
A second program, which shares no code with the test, compared each client's own log with the records.

| client | messages | connections | finished on a later connection | lost | stored twice |
|---|--:|--:|--:|--:|--:|
| Paho for C 1.3.12 as it is | 1,501,678 | 31,705 | 69,437 | none | none, and all in order |
| Paho for Python 1.6.1, with the test's `Client` | 661,816 | 29,339 | 85,890 | none | none, and all in order |
| the same as it is | 555,751 | 29,879 | 83,518 | none | 3,019, of 774 clients |
| version 2.1.0 with `Client`; 200 clients and 40 kills | 21,071 | 1,388 | 318 | none | none, and all in order |
| the same as it is | 20,330 | 1,403 | 278 | none | 7, of 3 clients |

The first two were run again at `e096a95`, where the door bounds waiting PUBRELs and `Client` takes Paho's lock. All 996,124 and 477,328 messages were stored once and in order.

The first guess at the doubles was the test's own script, whose threads died of an uncaught error. That was a fault, but it could not add a message.
The cause is in Paho: each try to reconnect resets its messages, and the second turns "send PUBREL again" into "send PUBLISH again". The run in the third row logged
8,411 of those, and each double matches one of them by client and payload. The others were still held, and were taken as repeats. In 1,042 places a record followed one with a later payload.

The cluster could hide this by remembering released ids with their digests. But the same bytes come from a correct client that reuses an id for an equal
payload, such as one that restarts and says "up" again, and that message would be lost. So the cluster follows the standard, and the reference warns.

### Whether the check can fail

The second program noticed one record removed, one added, and two swapped. Two of the simulator's planted bugs were then built into the servers, under Paho for C:

| planted bug | 12 clients and 6 kills, as in CI | 100 and 20 | 1,000 and 200 |
|---|---|---|---|
| a message is stored without its packet id | caught: 1 double | caught: 1 double | not run |
| an acknowledgement comes before the commit | missed | missed | caught: 54 lost of 1,144,671 |

So a small run shows little more than that the clients work: its kills seldom find a message on its way. At no size can the test see a loss and a double among the same four equal
payloads, or an early PUBCOMP, since Paho reuses an id only after 65,535 messages. Those are left to the simulator and to `promisecheck`, whose clients reuse ids at once.

## A hundred thousand clients

`peers crowd -door mqtt` keeps 100,000 gateways connected to eight edges, each writing every 2 s at QoS 1. `-door tls` does the same with the Go client.
It ran on an idle 32-core virtual machine, with the doors in turn. The p99 is the worst of the eight generators'. All runs carried 50,000 writes/s, and every count was exact.

| door | window | p99 ms in each run | median ms | edges' cores | KiB an idle connection |
|---|--:|---|---|---|---|
| MQTT with goroutines, at `10aeef3` | 10 s | 12.0, 7.8, 6.6 | 3.9-4.6 | 7.5-7.6 | 24.9-25.2 |
| MQTT with the poller, at `d19a25a` | 10 s | 7.2, 7.1, 6.7 | 4.3-4.5 | 3.7-4.0 | 19.6-19.9 |
| TLS, at `d19a25a` | 10 s | 12.3, 10.5, 6.8 | 4.3-4.7 | 3.4-3.8 | 19.9-20.2 |
| MQTT with the poller | 20 s | 8.8, 6.9, 6.9 | 4.3-4.8 | 3.6-4.1 | 19.6-19.9 |
| TLS | 20 s | 12.6, 7.5, 6.7 | 4.3-5.2 | 3.3-4.0 | 19.9-20.2 |

The aim is a p99 within 25% of the TLS door's, and in the worst of six pairs it was 3% above. The poller halved the edges' processor time and saved 5 KiB a connection.
It did not clearly change the p99, since the machine had cores to spare. The memory is the edges' resident set, without the kernel's sockets.

This is `steady`'s rate for each gateway, but not that scenario: the drill has no MQTT clients, the links had no delay or loss, and no consumer read.
The links would add the same to both doors, since each takes one round trip over TCP for a write, but that was not measured.

## Speed

On the same kind of machine: `bench/peers` in 3 s windows, with 2,000 connections and five synced nodes each, in turn. Every count was exact.
The host withheld processors most in the first round. A message at QoS 2 counts at its PUBCOMP.

| peer | W2 (16 in flight), thousand writes/s | its p99, ms | its CPU s a million | W1 (one in flight), thousand writes/s |
|---|---|---|---|---|
| QoS 1, at `d19a25a` | 857, 820, 788 | 73, 75, 79 | 15, 16, 17 | 241, 241, 234 |
| QoS 2 | 647, 617, 548 | 87, 89, 98 | 21, 22, 24 | 129, 121, 116 |
| NATS, 8 streams | 126, 155, 166 | 437, 440, 385 | 147, 123, 119 | 67, 90, 87 |
| RabbitMQ, 10 queues | 83, 112, 111 | 599, 388, 391 | 251, 213, 217 | 52, 71, 71 |

QoS 1 is 4.8-6.8 times the best peer in W2, and 2.7-3.6 times in W1, where the aim is 2. In an earlier sitting NATS made 38,000-43,000 in W2 with one stream, and RabbitMQ 21,000 with one queue.

### QoS 2 beside QoS 1

The aim is 70% for clients that stream. At `619d284` it was 46-56%, and an edge's profile was over a third system calls, with a goroutine started for each event.
In this table the two builds ran in turn, and `-depth` gave the number in flight. Rates are in thousands a second.

| in flight | door | QoS 1 | QoS 2 | ratio, % | CPU s a million, QoS 1; QoS 2 |
|--:|---|---|---|---|---|
| 1 | goroutines, at `10aeef3` | 188, 222, 215 | 103, 119, 115 | 55, 54, 54 | 67-79; 123-136 |
| 1 | poller, at `d19a25a` | 241, 241, 234 | 129, 121, 116 | 53, 50, 50 | 51-53; 93-102 |
| 16 | goroutines | 694, 639, 722 | 332, 322, 330 | 48, 50, 46 | 21-23; 40-43 |
| 16 | poller | 853, 778, 860 | 620, 594, 637 | 73, 76, 74 | 16-17; 22-23 |
| 16 | poller, in the sitting with the peers | 857, 820, 788 | 647, 617, 548 | 76, 75, 69 | 15-17; 21-24 |
| 20, as in Paho for Python | poller | 885, 806, 832 | 685, 614, 679 | 77, 76, 82 | 15-16; 20-22 |
| 32 | goroutines | 891, 848, 907 | 666, 613, 646 | 75, 72, 71 | 17-18; 24-26 |
| 32 | poller | 974, 892, 1,008 | 771, 741, 806 | 79, 83, 80 | 13-15; 17-19 |

With 16 in flight the median is 75%, and one run in six was below the aim. No rule of the protocol changed. The gain is taken to be the poller's (`bdd3ff4`), though the two builds are nine commits apart.
These clients speak MQTT 3.1.1, so what the larger Receive Maximum gains was not measured. Nor was `964d662`, which matters only to a client that ignores it and has a long backlog:
the edge stopped reading after one PUBREL, so each commit stored one message.

These loads are bound by processor time. A client that is bound by its link, or has one message in flight, makes two round trips and waits for two commits, so it gets half.
Only a PUBCOMP before its commit could shorten that, and [that loses messages](#choices).

### On four busy cores

The first figures, with goroutines, were from four cores of a machine that was busy with other work. QoS 1 was 1.95 times the best peer, and QoS 2 59-74% of QoS 1.
With 15,000 connections at one edge the p99 was 25-97 ms, against the TLS door's 19-31, and the edge took 60% more processor time. That led to the poller.

## Why it differs from the standard

The numbers are those of the normative statements in appendix B of the OASIS standard for MQTT 5.

| statement | what Harrowgate does | why |
|---|---|---|
| 3.1.2-8 | Any later CONNECT of the client drops a will that is not yet stored, even with a clean start. So do a revocation and a salvage. | A device that is back must not be reported as gone. |
| 3.1.2-4 | A clean start leaves a gateway's shared positions, and a new subscription may begin with earlier records. | No way of connecting may lose a command. |
| 3.1.2-23, 4.1.0-1 | With more than 8 persistent sessions, one can [give way](../docs/reference/mqtt.md#limits) early. | The state is bounded. |
| 3.1.2-22 | The keep-alive does not run while the edge is not reading from the client. The edge then sends PINGRESPs unasked. | The client's pings lie behind messages that wait for room. |
| 4.1.0-2 | A session can [outlast its interval](../docs/reference/mqtt.md#sessions). | A client must not lose it because the cluster was down or full. |
| 3.1.2-10, 3.14.4-3 | A will is stored despite a DISCONNECT, if the edge dies before it has logged that. | The cluster cannot know of it. |
| 3.1.2-24 | A CONNACK ignores the client's Maximum Packet Size, but for its reason string. | Its properties are limits that the client must know. |
| 3.1.3-2, 3.1.4-3 | A client identifier names a session only within its credential. A replaced connection at an edge that is cut off [closes late](../docs/reference/mqtt.md#sessions). | One device must not take over another's session. |
| 3.2.2-3 | A session that exists may be called [not present](../docs/reference/mqtt.md#a-session-that-is-not-present). | Only that makes a client subscribe again. |
| 3.3.1-3, 4.3.2-2, 4.3.3-2 | A first delivery may have DUP. | The cluster does not record what was sent at QoS 1. |
| 3.3.1-5, 3.3.1-6 | Commands are not retained. Between groups, [their clocks](../docs/reference/mqtt.md#retained-messages) decide which message is the later. | A command would run again. No write involves two groups. |
| 3.3.1-12 | A subscription that starts in the past also gets replaced messages with RETAIN. | It reads them from the log, in order. |
| 3.3.2-3, 4.7.3-4, 3.3.2-15, 3.3.2-17, 3.3.2-20 | Some characters of topics and properties are [escaped](../docs/reference/mqtt.md#delivery). The user properties `harrowgate-*` and `mqtt-retain` are dropped. | Other writers may store what MQTT cannot carry, and a client must not pose as the edge. |
| 3.3.2-4 | A Payload Format Indicator of 0 is left out. One of 1 on a payload that is not UTF-8 becomes a user property. | 0 is the default, and a subscriber may close its connection at the other. |
| 3.3.2-5, 3.3.2-6 | A consumer gets expired records, without a Message Expiry Interval. | An audit needs every record. |
| 3.3.4-2 | [Some messages](../docs/reference/mqtt.md#delivery-at-qos-2) of a subscription at QoS 2 go at QoS 1. | Their packet ids cannot be stored. |
| 4.3.3-4, 4.3.3-7 | A gateway is not sent an expired or cancelled message again, nor its PUBREL. | A late command can do harm. |
| 3.8.3-3 | No Local covers a client's last 32 connections. | The state is bounded. |
| 3.8.4-7, 3.8.4-8 | A record goes at its subscription's QoS, which is at least 1 if that has a position. | Records have no QoS, and only an acknowledgement may release one. |
| 3.8.4-1, 3.10.4-4 | A packet with [too many filters](../docs/reference/mqtt.md#limits) to answer closes the connection. | The state is bounded. |
| 3.10.4-3 | A message at QoS 1 that is on its way at an UNSUBSCRIBE is not sent again after a reconnection. | The position from which it would be read is gone. |
| 4.4.0-2, 4.8.2-6 | A message that was acknowledged or refused just before its edge died can come again. | Acknowledgements are committed in batches. |
| 4.3.3-10 | A different message under a held packet id is stored. | Its client has lost its state, and the message would be lost in silence. |
| 4.4.0-1 | A repeat at QoS 1 may have another packet id. A retained message is sent again only at the next SUBSCRIBE, and a shared one goes to another member. | Storing each delivery would cost a commit. |
| 4.5.0-1 | An age or size limit, or a discard, can delete records that a session has yet to get. | The operator has chosen that. |
| 4.13.1-1 | Some protocol errors leave the connection open. A wildcard in a topic, or No Local on a shared subscription, is refused by itself. A misplaced or repeated property, a wildcard in a Response Topic, and passing the Receive Maximum, are tolerated. | Stock clients would repeat the packet for ever. |
| section 4.7.1.2 | `a/#` does [not always](../docs/reference/mqtt.md#subscribe) match `a`. | The right to the prefix `a/` does not cover `a`. |
