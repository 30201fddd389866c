# What no MQTT server can fix

Two models that had written neither the code nor the arguments each tried to find a fix. They reasoned from the code and the recorded packets, and ran no new experiment.
A limit holds if two runs need different answers, and look the same to whoever must answer.

| limit | one run | the other | verdict |
|---|---|---|---|
| [A restarted client's new message is taken for a repeat.](bugs/mqtt-restarted-client-taken-for-a-repeat.md) | The PUBREC for id 1 is lost, and the client sends the PUBLISH again with DUP. One record is right. | The client dies before its PUBREL, and restarts. It publishes an equal message as id 1, that copy is lost, and it sends it again with DUP. Two are right. | Holds. The edge gets the same packets. Without DUP the pair is `mosquitto_pub` and Paho for Python. Refusing the message only has both send it again. |
| [A PUBLISH after its PUBREL is stored twice.](bugs/mqtt-publish-after-pubrel.md) | The PUBCOMP arrives, and the client later publishes an equal message under that id. | The PUBCOMP is lost, and the client publishes the old one again. | Holds. TCP's acknowledgement of the PUBCOMP does not help, since it can be lost in the first run. Withholding the PUBCOMP would stop every client. |
| A salvage forgets packet ids and wills. | After the copy was taken, the client sent its PUBREL or said goodbye. | It did not. | Holds. The copy is the same. Keeping the ids would lose the first client's next equal message, and keeping the will would store a false one. |
| An expired command reaches a stock device. | The device reads it at once. | A proxy or the device's own kernel acknowledges it, and the program reads it an hour later. | Holds only for bytes that have left the edge. For those that are still in its socket it did not, and that [is fixed](bugs/expired-command-crosses-stalled-link.md). |

Two more limits on time hold as well:

- A new primary may find a write that one run had committed in time, with the help of the replicas that are now down, and another had not. It must keep the write in both, however late.
- After every node was down, an outage of an hour with clocks that were set back by an hour leaves the same disks and clocks as one of a second.

Saying at once after a salvage that no session is present was a choice, and no such limit. That [has been changed](bugs/salvage-breaks-mqtt-sessions.md).

## A subscriber that forgets

A persistent subscriber at QoS 2 restarts after the edge has sent a PUBREL, and no PUBCOMP has come. In one run its program had the message, and in the other the PUBREL was lost.
On the next connection both answer the PUBREL with a plain PUBCOMP. The edge does not publish again, so a command is never run twice, and its fate is `may_have_had`.

## Further limits

[An independent check](#the-check-of-the-further-limits) found a fix left to try for three of these. The table has the arguments as it found them.

| limit | one run | the other | what the edge does |
|---|---|---|---|
| [A client that leaves before its PUBACK](bugs/mqtt-goodbye-before-pubcomp.md) gets the command at every connection. | Paho's `subscribe.simple` hands the command to its program, which disconnects. Paho never sends the PUBACK. | The program disconnects while the command lies unread in a proxy or in its library. Or it acknowledges by hand, has failed, and leaves in order to get the command again. | Both send CONNECT, SUBSCRIBE and DISCONNECT, and TCP acknowledges the PUBLISH. It repeats the command, since a position passes only what is confirmed. |
| At QoS 2, a clean session's goodbye can lose a command. | `subscribe.simple` reads the PUBREL, and leaves without a PUBCOMP. | The program leaves while a proxy has the PUBREL, and the proxy closes in good order. | It counts the goodbye, logs that, and calls a fleet command `may_have_had`. Otherwise the first program, which worked with 0.5.0, would run one command for ever. |
| In MQTT 3.1.1 [a refused message](bugs/mqtt-311-bad-message-blocks-client.md) can be overlooked. | A device repeats it first on every connection. Closing there keeps all its later readings out. | `mosquitto_pub -l` does the same, and takes the last PUBACK for all. | It never acknowledges that message, stores the later ones, and then closes. |
| [The packet ids run out.](mqtt-packet-ids.md) | Each id has been published twice, and libmosquitto has had both copies. Any PUBREL hands on an old message. | The first copies were lost, or the program has restarted, or it is on Paho. Any id is safe, and refusing them all stops it for good. | It gets the same packets. It uses the oldest id. |
| libmosquitto gets a record twice, if its link fails before the PUBREC arrives and again before the PUBCOMP does. | It has two copies, and has had one PUBREL. Another hands on the second. | That PUBREL was lost, or the client keeps one copy as it should. Without another PUBREL the record is lost, or its id never freed. | It sends the PUBREL, as the standard requires, and calls a fleet command `may_have_had`. `mosquitto_sub` 2.0.11 showed it. |
| A persistent session gives way to a ninth. | The eight clients return. | The device makes up an identifier at each start. Refusing the ninth shuts it out, and keeping all needs endless room. | Nothing differs until one returns. It forgets the one that has been away longest, unless that could double a message, and its CONNACK says so. |
| A will follows a goodbye that died with its edge. | The DISCONNECT reached the edge, which died before it could log that. | The client died too. | The replicas see the same, and MQTT does not acknowledge a DISCONNECT. The will is stored. |
| A client drops a message when its session is called absent after a salvage. | It had subscribed in the lost time, and does so again only if its session is absent. | It had not, and has begun a message since its last connection. | The CONNECT is the same. It says absent, after one connection for finishing. A client that first published in the lost time does not get that. |
| A subscriber in MQTT 3.1.1 is told of no loss, nor a consumer of an expiry. | A record was deleted, and the next follows. | There was no such record. | That version's PUBLISH has no field that could differ, a close is taken for a failed link, and a made-up message would be run as a command. It tells the operator. |
| A record above a subscriber's Maximum Packet Size is skipped. | The client will return with a higher limit. | It never will, and waiting stops all its later records. | It skips the record, as the standard requires, and says so in the next message. |
| A former member of a shared subscription gets a record after the next member has had later ones. | The record was lost with the connection, and then discarded. | It was only delayed. | It cannot recall the packet, nor send the next member a record that has gone. Waiting would stop the share for good. So the simulator excuses this, if the connection has ended and the record is gone. |

Three or four polls with `subscribe.simple` got one message so often. A Mosquitto broker keeps nothing for a clean session, and repeats nothing at QoS 0, so it loses the command in the other run.

| server | QoS 0 | QoS 1, clean | QoS 1, persistent |
|---|---|---|---|
| Mosquitto 2.0.11 | once | once | every time |
| Harrowgate 0.5.0 | every time | every time | not run |

## The check of the further limits

**Checked independently, by a model:** It reasoned from this journal, the documents and parts of the code, and tried none of these fixes. Three arguments do not hold. Their runs look alike, but one answer loses nothing in either.

| limit | fix left to try | its cost |
|---|---|---|
| A clean session's goodbye at QoS 2 | Do not count the goodbye, as at QoS 1. A clean session is not promised exactly once, but a position is promised to pass only what was confirmed. | `subscribe.simple` gets its command at every poll. Counting only a second goodbye at the same command would bound that, and leave a rarer loss. |
| A refused message in MQTT 3.1.1 | Behind a refused message, always hold back the newest one, and store and acknowledge it only when another follows. `mosquitto_pub -l` then never gets its last PUBACK. | Such a device's readings are stored one late. |
| A ninth persistent session | Refuse it until one of the eight expires, as the edge already does when none can give way. | A device that makes up identifiers is shut out, with an error. |

All three have since been changed, each in another way than was proposed: [the goodbye](mqtt-goodbyes.md), [the refused message](bugs/mqtt-311-bad-message-blocks-client.md) and [the ninth session](bugs/mqtt-session-and-goodbye-can-be-forgotten.md).

The others hold:

| limit | what the check added |
|---|---|
| A subscriber that forgets | MQTT 5's reason for an unknown id is the same in both runs too. |
| A client that leaves before its PUBACK | Repeating is the answer that loses nothing. |
| The packet ids run out | Falling back to QoS 1 would hand on no old message, but would double some for correct clients. |
| A will after a lost goodbye | |
| An absent session after a salvage | Only for a message that is begun just before the last CONNACK. A client that first published in the lost time could be given the connection for finishing too, if its session survives. Now it is: `TestAGatewayThatFirstPublishedInALostHistoryMayFinishItsMQTTMessages`. |
| No notice in MQTT 3.1.1 | |
| A record above the Maximum Packet Size | |
| A former member's late record | The simulator's excuse was wider than the argument: the record had only to be gone when it arrived. Now it must have been gone when a member got a later one. |

## The independent check

One of the two checks is recorded here in full. A model made it by reading only: the code from before format 6, this journal, and the source of Paho for Python 1.6.1. It cited the standard from memory, ran none of the pairs, and tried no fix.

| limit | its verdict | what it added |
|---|---|---|
| A restarted client's equal message | No fix exists. | The argument needs no faulty Paho, since a client that obeys the standard can send the same bytes. The standard then demands that the message be taken for a repeat. The edge could count such messages that lack DUP, which would only make the loss visible. |
| A PUBLISH after its PUBREL | No fix exists for the whole. | If no PUBCOMP was ever written, no correct client can have used the id again, so the edge could go on holding it. That covers only a link that fails during one commit, and makes the first limit more likely. It advised against that. |
| A salvage forgets packet ids | No answer is always right. | Keeping the ids, for repeats with DUP on the first connection, would trade many doubles for a rare silent loss. It found the present choice defensible. |
| A salvage says that no session is present | **It disagreed:** this is a choice, and it loses messages. | The edge could first finish what the client repeats, and call the session absent only at the next CONNECT. |
| A salvage drops wills | The cluster cannot decide, but it could tell. | A dead device's retained status stays `online`. `restore finish` could list the wills of clients that have not returned, and let the operator store them. |
| A write is committed after its deadline | No fix exists. | The survivors cannot know whether the old primary acknowledged it. It was still logged in time. |
| An expired command crosses a stalled link | It can be fixed only in part. | A reset takes back only what the edge's kernel still has. Judging again at the PUBREL helps at QoS 2. Both have since been built. An HTTPS caller can count the command's life from when it sent its request. |
| Expiry after every node was down | The cluster cannot know the time. | Ending every expiring command after such an outage would always be safe. Trusting the clocks is thus a choice for availability. |
