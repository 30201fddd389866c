# Stock clients publish again after their PUBREL, and the message is stored twice

**Found by** the project's own test with Paho, and independent testers (models).

**How it showed.** Paho for Python, Paho for Go and a Mosquitto bridge had messages at QoS 2 doubled after a reconnection. The bridge had that at every restart.

**Cause.** If a try to reconnect fails, these clients send PUBLISH, not PUBREL, for a message whose PUBCOMP they missed. The edge also refused a bridge's first try for its protocol level, 0x84.

A recording server gave a and b their PUBREC but no PUBCOMP, gave c nothing, and closed. This came on the next connection:

| client | level | at the first try | after a failed try |
|---|---|---|---|
| Paho for Python 1.6.1 | 4 | PUBREL a, PUBREL b, PUBLISH c with DUP | PUBLISH a and b **without DUP**, PUBLISH c with DUP |
| Mosquitto 2.0.11, cut off or restarted | 0x84 | the same | PUBLISH a, b and c **with DUP**, then new ones without |

Both keep each message's id and payload, keep the order, and count their ids up.

**Fix.** Level 0x84 is accepted, as 3.1.1 with No Local, so a bridge's first try succeeds and its restart doubles nothing.

**For a bridge whose link is cut, no fix is possible.** One fix was built and undone. It kept a bridge's last 128 ids held after their PUBCOMP, and took a PUBLISH with DUP, a kept id and the same checksum for a repeat. That ended the doubles. But an independent tester (a model) restarted a stock bridge, which then counts from 1 again, and lost its first copies at a stalled edge: 10 new messages that equalled 10 old ones were acknowledged and not stored. The edge sees the same bytes in both cases. Eight bridges that had finished also kept their credential's seats for 7 days.

**Nor for Paho.** No server can store each of its repeats once without losing some other message:

| | a correct client | Paho |
|---|---|---|
| 1 | PUBLISH n, gets PUBREC, sends PUBREL | the same |
| 2 | gets PUBCOMP, and the link fails | the link fails before the PUBCOMP |
| 3 | waits | tries to reconnect, and reaches no server |
| 4 | reconnects, and publishes an equal message under id n, which is free | reconnects, and sends PUBLISH n again |

The server has seen the same bytes, and both clients now wait for a PUBREC and go on alike, so no question can tell them apart. The first needs two records and the second one. The server cannot avoid step 2, since some packet is always the last.

Nor would it help to know that the client is Paho. With n = 1 the first column is a Paho program that publishes one message and is run twice. A recording server got the same six packets from Paho 1.6.1 in both cases, byte for byte: CONNECT, PUBLISH and PUBREL, twice over.

For a higher n, Paho is not in the first column, but the standard lets any client be. So a rule that guesses from the ids could end most doubles, at the price of a silent loss for some client that follows the standard. Each possible sign was weighed:

| sign | why it does not tell |
|---|---|
| DUP | Paho's repeat has none, like a first copy. If it has one from an earlier repeat, so has a new message whose first copy was lost. |
| The same id and payload, in a resumed session | `mosquitto_pub -c -q 2` sends just that when it is run twice. |
| The ids have always risen | That makes a loss rare, but any client may take a free id at any time, and the loss would be silent. |
| The edge knows that it never sent the PUBCOMP | A client that has restarted without its state sends the same. And an edge that dies takes that knowledge with it. |
| A later message that is still held comes again too, like c | For a client that has kept its state this does prove it, if c's PUBREC came before the PUBCOMP on one connection. One that has restarted can send the same. It is not used. It needs each session's released ids in the replicated state, and a wait for c, and it never helps a client whose messages have all been released, as with one in flight. |

So the message is stored twice, and not lost. If its PUBREL was never committed, its id is still held and it is stored once. In MQTT 5 a client that gives each message a [tag](../../docs/reference/mqtt.md#tags) has it stored once.

**Test.** `TestABridgeIsAcceptedAndNotSentItsOwnMessages` in `internal/edge/mqttconn`. `TestAPublishAfterItsPubrelIsANewMessage` there states the rule. The simulator's clients that use tags publish again after their PUBRELs.

**Cost.** None.
