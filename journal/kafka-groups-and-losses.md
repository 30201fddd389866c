# Kafka clients and lost records

## The problem

Kafka's protocol has one way to report a loss: `OFFSET_OUT_OF_RANGE`. A client that keeps its own offsets needs that error, since nothing else would tell it.
With default settings most clients then go to the end, past records that remain. A fetch names no group, and does not say what its client will do.

## Options

| option | what is wrong with it |
|---|---|
| Pass over every hole, as Kafka does in a compacted topic | A client with its own offsets would never hear of a loss. |
| Send the error, and fence the group so that it rejoins | Until it rejoins, the client reads from the end, and so gets a gateway's records out of order. It is kept for a lost connection. |
| Hold the fetch, move the group's stored offset past the hole, and force a rejoin | One gateway's discard leaves a hole for each of its records, and each would cost a rebalance. It undoes a seek, and cannot move a client that assigns its own partitions. |
| Know a group's readers by credential and client id, and give them no error | This was built first. Stock clients share a default id, so clients with their own offsets went untold. A group that sought back was not recognised, and skipped. Each fix of one case broke the other. |
| **Tell every client, and have its reset lead back to where it stood** | Chosen. It needs no guess about groups. It costs two commands for each refusal, and Sarama a rebalance. |

In Kafka a loss puts the log's start above the client. So no program expects records from before its offset after that error.

## How clients reset

| client | after the error | so the door |
|---|---|---|
| librdkafka, Java, kafka-python, aiokafka | asks for one end, on the same connection | answers with the client's own offset |
| kafka-go | asks for the earliest offset, fails on four bytes of the error that it left unread, and connects again | hands the refusal to the next connection that fetches that offset in its version of Fetch |
| Sarama | rejoins, asks for both ends, and skips to the end without a fetch if its offset is not between them | gives it 0 and the real end |
| franz-go | asks on another connection, and goes to the start or back by a minute | serves that fetch from where the client stood, unless a group of its credential may stand at that offset |
| KafkaJS | commits -1 or -2 at the coordinator, which may be another edge | keeps the group's offset, since the log has the refusal |

A fetch passes the loss only after such a request, since a client may drop a response unseen. The connection is then not told of those losses again. KafkaJS drops a whole response for one partition's error, so two partitions could otherwise take turns for good.

An edge's memory only spares errors, except for the reset itself. So the log notes each refusal in the credential's groups, until the connection is back.
If a read begins further on meanwhile, a member's commit from there is refused, and its group rejoins at its offsets. Refusing every commit instead would let one client that keeps failing stop all groups of its credential.

## What cannot be told apart

**A reset, and a seek to an end.** Two programs read a group's offset X, fetch it, get the error, and ask for the latest offset. The first is a Java client with default settings.
The second has `auto.offset.reset=none`, catches the exception and calls `seekToEnd`. Their bytes are the same. The second needs the error, so both get it.
The first skips records unless the answer is X, and the second wants the real end. The door answers X, so that no record is skipped. The same holds for `earliest` and `seekToBeginning`, where the first would read all its committed records again.

**A reset on a new connection, and a new program.** In one run a client that assigns its own partitions gets the error, loses its connection, and asks for the latest offset on a new one.
In the other it ends at the error, and a second program with the same credential starts at the end. The edge sees a close and the same request in both.
The latest offset must cover every acknowledged write for the second, so the first skips. A member can be sent back by a rebalance, but this client sends no heartbeat.
Its commits are refused, unless another client of its credential has fetched those records.
