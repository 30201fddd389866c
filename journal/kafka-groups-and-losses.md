# Kafka consumer groups and lost records

## The problem

Kafka's protocol has one way to report a loss: `OFFSET_OUT_OF_RANGE`. With default settings kcat, Sarama and KafkaJS then go to the end, past records that remain.
A client that keeps its own offsets needs that error, since nothing else would tell it. A fetch names no group, so the door must tell the two apart some other way.

## Options

Only the last two were built.

| option | what is wrong with it |
|---|---|
| Pass over every hole, as Kafka does in a compacted topic | A client with its own offsets would never hear of a loss. |
| Send the error, and fence the group so that it rejoins | Until it rejoins, the client reads from the end, and so gets a gateway's records out of order. |
| Hold the fetch, move the group's stored offset past the hole, and force a rejoin | One gateway's discard leaves a hole for each of its records, and each would cost a rebalance of some seconds. Passing several at once needs the last option's rule anyway. |
| Remember at the edge who has accepted which loss | That was 0.5.0. The coordinator and the leader are different edges. |
| Tell every client, and have its reset lead back to where it stood | [It failed](#a-design-that-failed). |
| **The log knows each group's readers, by credential and client id** | Chosen. It costs eight bytes for a group, and one command when a fetch meets a loss. |

A client becomes a reader by reading the group's offsets, or by committing as a member. A client that only commits its own offsets for others to see does neither. The readers are forgotten when the last member leaves, or the last client of a group without members hangs up. They are kept when its session merely runs out, since a paused member may wake and fetch.

## What cannot be told apart

Take a running group that stands at offset X, before a hole. In one run its member opens a connection and fetches X. In the other, a second program with the same credential and client id does, and the member is slow.
The edge gets the same certificate and the same bytes in both. If it gives the member the records after the hole, it gives them to that program too. Only the third option avoids that, by never serving any fetch across a hole.
The loss is still recorded in the group's position. The hash adds a second case: a group's ids share 64 bits, three for each, so another id can match by chance.

## A design that failed

Knowing the readers leaves three faults: the one above, a group that seeks back over a loss, and a reader that hangs up on its coordinator. A second design was meant to end all three.
Every client got the error. The first end that its connection then asked for was answered with the offset at which it stood, and its next fetch passed the loss.
Kafka's protocol marks no request as a reset, so each client needed a rule of its own.

| client | after the error |
|---|---|
| librdkafka, Java, kafka-python, aiokafka | asks for one end, on the same connection |
| kafka-go | asks for the earliest offset, fails on four bytes of the error that it left unread, and connects again |
| Sarama | rejoins, asks for both ends, and skips to the end without a fetch if its offset is not between them |
| franz-go | asks on another connection, and by default goes to the start or back by a minute |
| KafkaJS | commits -1 or -2 at the coordinator, which may be another edge |

All of these got every record, as long as their programs only read. The wrong guess was that the next question answers the error. Libraries fetch ahead, so a program may ask before anybody has seen the error.

| what a program did, at one discard and with no fault | with this design | with known readers |
|---|---|---|
| asked for both ends between polls, to show its lag | The real reset got the real end. It skipped 100 of 210 records, or as a member got them out of order, with 104 repeats. | all, in order |
| read until its position reached `endOffsets` | It got a false end, and stopped with 100 of 200 unread. | all |
| sought back with `auto.offset.reset=none`, while another asked for the latest offset | It passed 50 lost records untold. | told |
| had franz-go reset to the end | It lacked 105 of 145. | all |

An edge's death between the error and the reset also sent any client to the end. A fence on commits brought members back, late and out of order.

No repair was found. A reset and a question about lag are the same bytes on the same connection, and one needs a false end where the other needs the true one.
So a client that resets to the end is safe only if it gets no error. The design was undone, since its faults came in plain use, and the three others need a seek, a shared id or a closed connection.

## A wrong guess

At first a fetch that passed a loss returned no records, and left the rest to the next fetch. kafka-go closes its connection at an empty response below the end, and so met the loss again without end. The same fetch now reads on.
