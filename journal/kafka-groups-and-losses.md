# Kafka consumer groups and lost records

## The problem

Kafka reports a loss by `OFFSET_OUT_OF_RANGE`. With default settings kcat, Sarama and KafkaJS then go to the end, past records that remain.
A client that keeps its own offsets needs that error, since nothing else would tell it. A fetch names no group, so the door must tell the two apart some other way.

## Options

Only the last two were built. [A second error](#an-error-that-causes-no-jump) then made the last safe where it recognises nobody.

| option | what is wrong with it |
|---|---|
| Pass over every hole, as Kafka does in a compacted topic | A client with its own offsets would never hear of a loss. |
| Send the error, and fence the group so that it rejoins | Until it rejoins, the client reads from the end, and so gets a gateway's records out of order. |
| Hold the fetch, move the group's stored offset past the hole, and force a rejoin | One gateway's discard leaves a hole for each of its records, and each would cost a rebalance of some seconds. Passing several at once needs the last option's rule anyway. |
| Remember at the edge who has accepted which loss | That was 0.5.0. The coordinator and the leader are different edges. |
| Tell every client, and have its reset lead back to where it stood | [It failed](#a-design-that-failed). |
| **The log knows each group's readers, by credential and client id** | Chosen. It costs eight bytes for each reader, and one command when a fetch meets a loss. |

A client becomes a reader by reading the group's offsets, or by committing as a member. A client that only commits its own offsets for others to see does neither. The readers are forgotten when the last member leaves, or the last client of a group without members hangs up. They are kept when its session merely runs out, since a paused member may wake and fetch.

## An error that causes no jump

Knowing the readers left every other client with `OFFSET_OUT_OF_RANGE`: a member that seeks, and a reader that has hung up on its coordinator. A wrong guess about a client cost records.
This is what clients do with each answer to a fetch, by their source. Versions: Sarama 1.63, kafka-go 0.4.51, franz-go 1.22, KafkaJS 2.2.4, kafka-python 2.3, and `FetchCollector.java` and `rdkafka_fetcher.c` from the other two projects' repositories.

| client | `OFFSET_OUT_OF_RANGE`, by default | `NOT_LEADER_OR_FOLLOWER` | `POLICY_VIOLATION` | `CORRUPT_MESSAGE` |
|---|---|---|---|---|
| Java | Goes to the end. Drops the error after a seek. | Asks again, untold. | `IllegalStateException` | `KafkaException`, even after a seek. Keeps its offset. |
| librdkafka | Goes to the end. | The same. | An error for the program. Asks again. | As to the left. |
| kafka-python | As Java. | The same. | Raises it. Keeps its offset. | As to the left. |
| KafkaJS | Commits the end. | Rejoins. | Ends for good. | Logs it, drops the whole response, and asks again. |
| Sarama | Ends the partition's reader. A member that is then below the earliest offset goes to the end. | Asks again, untold. | Reports it, and asks again. | As to the left. |
| kafka-go | Logs it, asks for both ends, and tries again without end. | The same. | An error for the program. Asks again. | As to the left. |
| franz-go | Resets as it is configured. | The same. | An error for the program. Asks again. | As to the left. |

Records with a gap in their offsets move every client on, untold. So only `CORRUPT_MESSAGE` is reported by all, moves none and ends none of the libraries.

| option for a client that is not recognised | what is wrong with it |
|---|---|
| Pass the loss, and tell only the operator | A member that keeps its offsets in a database, with `auto.offset.reset=none`, would not be told. |
| Leader epochs, by which a client finds that the log was truncated | That moves a client only back, and one that has sought to a bare offset has no epoch. |
| The log start offset in a fetch's answer | Java uses it only for a metric, and a discard leaves older records. |
| `CORRUPT_MESSAGE` until the program seeks | Sarama and KafkaJS would loop, and nobody knows the offset beyond a hole. It is used only for a lost history, where going on would skip a record. |
| One pass for each error | KafkaJS drops one partition's pass with another's error. A program that restarts at each error would use up its passes before it met the next partition's loss. |
| A pass only on the same connection | kafka-go reconnects after an error, and kcat ends. |
| A pass that lapses after 15 minutes | [An hourly job never got past the loss](bugs/periodic-kafka-job-never-passed-a-loss.md). |
| **The error, and then a pass for that credential and id** | Chosen. An edge that forgets only tells the client again. |

`OFFSET_OUT_OF_RANGE` is left for a client of which the log shows that it is in no group: its credential has no position, and its id was never assigned a partition.
A member that seeks may never read its group's offsets, so the log notes each assignment. It makes no position for that, which would hold the log for a member that never commits.

Sarama compares its offset with the earliest before it fetches, so no answer to a fetch helps. It names itself when it connects, and as a member is given 0 for the earliest.

kafka-python before 2.2 [drops other partitions' records](bugs/kafka-python-dropped-records-beside-an-error.md) at any error that it raises, so it gets none if it can be recognised.

The cost: a program that seeks over a loss gets an exception even with `auto.offset.reset=earliest`. One with `none` goes on after one failure, if its credential has a group. Each member's assignment takes a command in each group.

## What cannot be told apart

In each pair the edge gets the same certificates and the same bytes, in the same order.

1. **A reset policy.** A client seeks to X, before a hole, and commits to a group. In one run it has the default policy, and in the other `none` or `earliest`. No request carries the policy.
   `OFFSET_OUT_OF_RANGE` makes the first skip records, so the second cannot get that code either.
2. **A reader and its twin.** One connection reads a group's offset X, before a hole, and another fetches X. In one run both are a reader that assigns its own partitions. In the other, the first is a check of the lag and the second keeps its own offsets.
   That reader never reads the offset again, so it can pass the hole only by this fetch. Any error that the twin's program would see also ends kcat, or a Java program that catches nothing.
   So either every group's program fails once at each loss, or the twin is not told. The door chooses the second, and the group's position records the loss.
   In format 6 a group's ids shared 64 bits, three for each, so with 40 readers most strangers matched. Format 7 keeps each id's whole hash, for the latest 256. One that is forgotten gets an error at a loss, which is the safe side. For the same reason the old bits are dropped at the switch, since a group that never stops would keep them for good. See `TestNoKafkaClientIsTakenForOneOfAGroupsManyReaders`.
3. **An error that was seen.** A client gets the error at X, hangs up, and fetches X again. In one run its program ended at the error, and in the other for a reason of its own, with the error still in the library's buffer.
   If the second is told again, so is the first, which then never gets the records that remain. The edge logs and counts the error for the operator.

**Checked independently, by a model:** By reading only.

1. The first pair holds, for a client that commits to a group. The door also withholds `OFFSET_OUT_OF_RANGE` from other ids of that credential, which the pair does not cover.
2. The second pair looks alike, but the silence is a choice. `CORRUPT_MESSAGE` and then a pass tells the twin, and costs the reader no record. That was tried, for every reader that has never been a member. The twin was told. But kcat with `-o stored` then ended at the loss, without the record beyond it, so the change was not kept. Nor would that change end it: the twin and the reader send the same fetch, so an error that is given a fixed number of times can all go to the reader, and one that is given every time stops the reader for good. A match by chance is no limit at all, since the ids differ: keep whole ids, or a longer hash.
3. The third pair holds for any fixed number of errors. Telling once more on a new connection would narrow it, but would make kcat and kafka-go fail twice.

## A design that failed

Knowing the readers left three faults: the twin, a group that seeks back over a loss, and a reader that hangs up on its coordinator. A second design was meant to end all three.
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
