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

**Fix.** For a bridge it is fixed. Level 0x84 is accepted, as 3.1.1 with No Local. It tells the edge that the client counts its ids up and marks its repeats, so the ids stay held after their PUBCOMP, up to 128. A PUBLISH with DUP, a held id and the same checksum is a repeat. One without DUP is always new, and releases the ids that are not just before its own, so that a count which starts again or comes round meets none of them. As with any held id, a bridge that loses its state, and then the first copy of an equal message under an equal id, has that taken for a repeat.

**For Paho it is open**, since nothing says what the client is:

| | a correct client | Paho |
|---|---|---|
| 1 | PUBLISH 7, gets PUBREC, sends PUBREL | the same |
| 2 | gets PUBCOMP, and the link fails | the link fails before the PUBCOMP |
| 3 | reconnects, and publishes an equal message under id 7 | reconnects, and sends PUBLISH 7 again |

The server has seen the same bytes, and both clients now wait for a PUBREC and go on alike, so no question can tell them apart. The first needs two records and the second one. Each possible sign was weighed:

| sign | why it does not tell |
|---|---|
| DUP | Paho's repeat has none, like a first copy. If it has one from an earlier repeat, so has a new message whose first copy was lost. |
| The same id and payload, in a resumed session | `mosquitto_pub -c -q 2` sends just that when it is run twice. |
| The ids have always risen | That makes a loss rare, but any client may take a free id at any time, and the loss would be silent. |
| The edge knows that it never sent the PUBCOMP | A client that has restarted without its state sends the same. And an edge that dies takes that knowledge with it. |
| A later message that is still held comes again too, like c | This does prove it, if c's PUBREC came before the PUBCOMP on one connection. It is not used. It needs each session's released ids in the replicated state, and a wait for c, and it never helps a client whose messages have all been released, as with one in flight. |

So the message is stored twice, and not lost.

**Test.** `TestABridgeIsAcceptedAndNotSentItsOwnMessages`, `TestABridgesRepeatAfterItsPubrelIsStoredOnce` and `TestABridgesEqualMessageUnderAnOldIDIsStored` in `internal/edge/mqttconn`. `TestAPublishThatIsRepeatedAfterItsPubrelIsStoredOnce` there is expected to fail.

**Cost.** A bridge's session holds up to 128 more ids, so it gives way only after 7 days unused. Its PUBREL no longer waits for a commit.
