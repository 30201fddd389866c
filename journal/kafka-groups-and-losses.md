# Kafka consumer groups and lost records

## The problem

Kafka's protocol has one way to report a loss: `OFFSET_OUT_OF_RANGE`. With default settings kcat, Sarama and KafkaJS then go to the end, past records that remain.
A client that keeps its own offsets needs that error, since nothing else would tell it. A fetch names no group, so the door must tell the two apart some other way.

## Options

Only the last was built.

| option | what is wrong with it |
|---|---|
| Pass over every hole, as Kafka does in a compacted topic | A client with its own offsets would never hear of a loss. |
| Send the error, and fence the group so that it rejoins | Until it rejoins, the client reads from the end, and so gets a gateway's records out of order. |
| Hold the fetch, move the group's stored offset past the hole, and force a rejoin | One gateway's discard leaves a hole for each of its records, and each would cost a rebalance of some seconds. Passing several at once needs the last option's rule anyway. |
| Remember at the edge who has accepted which loss | That was 0.5.0. The coordinator and the leader are different edges. |
| **The log knows each group's readers, by credential and client id** | Chosen. It costs eight bytes for a group, and one command when a fetch meets a loss. |

A client becomes a reader by reading the group's offsets, or by committing as a member. A client that only commits its own offsets for others to see does neither. The readers are forgotten when the last member leaves, or the last client of a group without members hangs up. They are kept when its session merely runs out, since a paused member may wake and fetch.

## What cannot be told apart

Take a running group that stands at offset X, before a hole. In one run its member opens a connection and fetches X. In the other, a second program with the same credential and client id does, and the member is slow.
The edge gets the same certificate and the same bytes in both. If it gives the member the records after the hole, it gives them to that program too. Only the third option avoids that, by never serving any fetch across a hole.
The loss is still recorded in the group's position. The hash adds a second case: a group's ids share 64 bits, three for each, so another id can match by chance.

## A wrong guess

At first a fetch that passed a loss returned no records, and left the rest to the next fetch. kafka-go closes its connection at an empty response below the end, and so met the loss again without end. The same fetch now reads on.
