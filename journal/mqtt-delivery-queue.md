# One queue of MQTT deliveries for each group

## The problem

Stock clients hand a message at QoS 2 to their program at the PUBREL. The edge, and every test client, assumed the PUBLISH. So commands came out of order, after their end, or never while they were called delivered.
Once the simulator's client did as stock ones do, and changed its filters, 7 of its first 100 seeds with `-focus mqtt` failed.

The first design let the position stand for "the PUBREC has come". That one fact then had to mean three things: do not publish again, the gateway has it, and the record may go.

## Options

| option | verdict |
|---|---|
| Deliver commands at QoS 1. | Not built. It turns a lost command into a doubled one. |
| Move a session's own position at the PUBREC, and the gateway's shared one at the PUBCOMP. | Not built. A later connection may be unable to read the record whose PUBREL it must judge, and a PUBREL still waits for a group that may be down. |
| **Store the PUBREC in the session, and move positions at the PUBCOMP.** | Chosen. It needs format 6. A later connection meets each unfinished record in the log, in order and freshly judged. |

The session's list is stored by a check with a revision number. A command would wait behind the client's own messages on a full disk, which only its reading can free.

## A withheld PUBREL

MQTT cannot take a message back, so the client keeps it. Mosquitto counts it against a window of 20, and then fails in MQTT 5, or as a bridge drops every later message.

| option | verdict |
|---|---|
| Shrink the window by each one. | Not enough: the session stops after 20. |
| Say that no session is present. | Not built. By their sources, Mosquitto and Paho keep their messages all the same. |
| **A PUBREL for an id that has no message.** | Chosen. The standard has each PUBCOMP restore the quota, and Mosquitto 2.0.11 goes on after 200 withheld ones. A client that gives no Receive Maximum gets none until 10 are withheld, in case it takes them badly. |

## Cost

`mosquitto_sub -c -q 2` read 9,000 records of 190 bytes four times, twice in each version, on a busy machine. With 0.5.0 that was 2,100 to 17,800 a second, and afterwards 10,200 to 11,100. The noise hides any cost.

## What went wrong on the way

- A delivery that was cut short at an UNSUBSCRIBE was first kept for a later subscription. In 11 of 1,000 seeds its client then held the id for ever. Next it got its PUBREL and counted as had, which [lost commands](bugs/mqtt-unsubscribe-lost-unfinished-commands.md). It is now published again.
- An ended subscription was first remembered only as far as the session's older ones had come, so a later filter could repeat the rest. It now names those that it does not speak for.
- On a full disk, finished deliveries waited for a position that could not be made, and filled the outbox. And a filter whose SUBACK waited was overtaken by the others. The simulator found all three, in about one seed of 500 with `-focus mqtt,full-disk`.
- On a full disk, records go before their subscription is stored. The table forgot such a session, and records came twice. An outbox now keeps its session.
- A later filter repeated records after [an early goodbye](bugs/mqtt-goodbye-overtook-inherited-deliveries.md), or [a change that was never stored](bugs/mqtt-unstored-filter-change-doubles-a-record.md).

## During an upgrade

A test saw commands out of order, and `mosquitto_sub -V 5` exit, while it upgraded 0.5.0 under load and cut links. In three more runs that noted each step, all of those came before the last edge of 0.5.0 was replaced, and none afterwards in either format.
That release has both faults: [PUBRELs out of order](bugs/mqtt-pubrels-out-of-order.md), and exits at [a DISCONNECT](bugs/mqtt-disconnect-is-final.md) or [after repeats](bugs/mqtt-repeats-fill-mosquittos-window.md).
