# What stock MQTT clients expect

Node-RED and MQTT.js, run beside Mosquitto as a reference, met six faults in plain use. Each showed on real processes at `c38d5cd4`. [The reference](../docs/reference/mqtt.md) has the rules that followed.

| fault | chosen | not chosen |
|---|---|---|
| A message with any property was refused, even the one that the edge adds, so 0 of 20 replies were stored. | Properties are headers. The standard ones have names that begin with `mqtt-`. | `content-type` as a name: many clients send a user property of that name, which must come back as one. |
| Overlapping filters ran each command twice. | A subscription passes a record that another has sent on this connection, and waits for the same PUBACK. | Subscription identifiers: MQTT 3.1.1 has none. Marking the other subscriptions as a record is sent: Node-RED subscribes to one filter at a time, so the second comes too late. |
| A repeat lacked DUP. | DUP on all that was committed before the CONNECT. | Recording what was sent, which costs a commit before each delivery. |
| A packet within the advertised size closed the connection, and MQTT.js repeated it without end. | The acknowledgement refuses it, with 0x97, since a PUBACK may not say 0x95. | A smaller Maximum Packet Size: no one size fits every length of topic. |
| A connection that was replaced at another edge stayed open. | A summons: see below. | A check at each ping. Two million listeners with a keep-alive of 60 s would log 33,000 commands a second. |
| Nine clients of one gateway evicted each other without end. | The eight are summoned, and the ninth is refused if all answer. | Refusing while eight are not known to have ended: after an edge's death that takes 3 hours. |

A command on a topic with `+` had also been skipped, in silence in MQTT 3.1.1. It is now escaped. The percent sign itself is not, since a client's library matches the delivered topic against its filter.

## Summonses

The primary sends every edge the numbers of the connections that should ask about their sessions. The edge that has one sends a check, and the answer decides. So a summons may be lost, and an idle connection costs the log nothing.
An edge that has changed primaries may have missed some, and has each connection check at its next ping.

The first process test of the ninth client passed while no summons arrived, because their frame had another's number: the dead client was also the oldest. It is now the newest.

## Repeats at QoS 2

Two guesses are gone. One dropped held packet ids after 30 s, and [doubled a message](bugs/mqtt-held-ids-dropped-or-blocking.md) when an edge's clock jumped. The other took a PUBLISH without DUP for new, and [doubled Paho's](bugs/mqtt-restarted-client-taken-for-a-repeat.md).
What a client's packets cannot tell, a tag does.

| where tags are kept | why it was or was not chosen |
|---|---|
| The credential's last tag, which other writers use | Two programs on one gateway would swallow each other's messages. |
| The session's highest tag | Paho for Go repeats in any order, so a lost first copy that came after a higher tag would be acknowledged and dropped. That is a planted bug. |
| **The session's 128 highest, with checksums** | Chosen. It takes 2 KiB in a session that uses tags. What it cannot judge is refused, never dropped. |

## Rules that stock clients need

- Paho for Python repeats a PUBLISH after its PUBREL if it needs several tries to reconnect. With 1,000 clients and a node killed every 2 s, one message in 180 was stored twice.
- Mosquitto, Paho for Python and MQTT.js hand a message to their program at its PUBREL. So the session commits a record's packet id before the first PUBLISH, and commits the PUBREC before the PUBREL. On a full disk these commits use the reserve, as a position's do.
- Mosquitto counts against its window each message that has had no PUBREL, or two PUBLISHes. PUBRELs for the unused id 32768 give it those places back.
  Some libraries fail at such a PUBREL, so a client that may not be Mosquitto is closed at its ninth withheld PUBREL instead, and reconnects with room. For the same reason tracers stop if a connection fails before it has answered one.
