# A Kafka door for reading

## The problem

A model that tried the product as a new user could not read it with stock tools: `kcat -L` and franz-go both failed, and every reader had to be written in Go or Python.
Kafka's model differs from the log's in three ways that matter. An offset is one number, where a cursor also has a view and an accepted loss. A fetch names no consumer group.
And a client without a valid offset jumps to the end and commits, which costs nothing in Kafka, and here would release unread records.

## Knowing what has been fetched

Only the last of these was built. The others fell to the case in their row.

| option | what is wrong with it |
|---|---|
| One edge serves all of a credential, and remembers its fetches | A client that stores its own offsets, as Flink does, goes on past its last commit after that edge dies. The next edge cannot vouch for the gap, and would refuse its commits for ever. |
| A second position for each group, advanced before each fetch | An edge learns of such a client's group only at a commit. Two moves between commits, as in a rolling restart, leave the same gap. |
| Offsets that show whether they came from reading, by a low bit or a leader epoch | One record after a jump makes the offset look honest. |
| **A command in the log before each fetch is answered** | It adds a commit to each fetch, and a table to the state machine. |

It also made the edges simple. Any can serve any partition, and their agreement on who coordinates is only a hash over the doors that the primary has heard from in the last second. If they disagree, the shares' holders fence one.
On a full disk the note is rated as the commit that it makes possible.

The note counts for all groups of the credential, since that is all that a fetch shows. Client ids would not help: the defaults are the same for every program.

## Offsets are commit numbers

Dense offsets would need a counter and an index for each partition, rebuilt whenever a topic is added, and would change at a restore. Commit numbers need nothing, and clients know gaps from compacted topics.
The price is that Kafka's lag tools overstate, and that settings which count offsets do not work.

Most clients commit only after a record, so a partition without any would hold the whole prefix. The log raises such a position as its fetches go on, and keeps the client's own number apart.
That also gave commits that go back, which KafkaJS needs for every seek.

## Wrong guesses

| guess | what showed otherwise | now |
|---|---|---|
| An idle partition's position should never be raised past a loss. | In 3 of 500 simulated runs the disk stayed full for good, since that client never commits. | It is raised once the client has read past the loss, or been told of it. |
| Every client takes a batch without records, since compaction makes them. | kafka-python 2.0.2 raised an exception. librdkafka 2.0.2 doubled its fetch size at each, and an independent test saw kcat die after 52 s. The test of stock clients had no idle partition. | Fetch version 4 gets none. For the rest they are marked as control batches. A real marker record was not used, since a client that does not filter those would hand it on. |
| After `OFFSET_OUT_OF_RANGE` a client goes to one end. | Sarama finds its offset above the earliest, if a discard has left older records, and fetched it again without end. | Asking for the earliest offset after that error accepts the loss. |
| A fetch that the cluster cannot serve may use up its wait. | franz-go waits 5 s, and took that long after a failover. | It returns after 250 ms. |

## What was checked

The versions were read against the requests' definitions in Apache Kafka's repository (`clients/src/main/resources/common/message`). Each range ends before the first version with a feature that edges lack.
Of 1,200 seeds with `-focus kafka,any`, two failed, in the oracles of fleet commands and of splits. All nine planted bugs were caught within 100 seeds of `-focus kafka`.
A folder that 0.4.0 had made and run served kcat without a change.

## An independent test

A model that had written none of the door ran seven consumers with their defaults beside the PostgreSQL sink, and compared what each got with the gateways' acknowledgements and the log.
They were kcat, franz-go, Sarama, KafkaJS, and Apache's Java client in three ways: as a group, with `read_committed` and the cooperative assignor, and with assigned partitions.
The Java client is `kafka-clients-3.6.0.jar` from conda-forge's package `trino-server` 434. That is 750 MB, so CI does not run it.

The runs had killed primaries and edges, a power cut, a split, a restore from a backup, and revocations. Once the faults had ended, no client lacked a record or had a wrong one. Two faults stopped clients while they lasted:

| fault | what happened | now |
|---|---|---|
| An edge is cut off from one group. | It kept that group's partitions and its consumer groups, and five of the seven stopped. | Each door's hello says which groups it reaches, and work goes to those that lack the fewest. All seven caught up within 10 s. |
| Two edges are stopped in turn. | The Java client had asked for the brokers while the first was down, and never again. It stopped with the second. | The one edge that is left names the other too. |

The second took three tries:

| option | result |
|---|---|
| Fail one fetch when an edge returns, so that the client asks again (`4f0da817`). | The Java client ignored that error when its group rebalanced at the same moment, which an edge's return causes. |
| Go on listing the absent edge. | Sarama kept to it as its coordinator, for all of 50 s. |
| **List it under another id.** | Six clients caught up within 7 s, four times of four. KafkaJS took 4, 11, 35 and over 45 s, in which it dialled the dead edge until it restarted itself. It was as slow with the other two options. |

## Speed

The target is a million records a second from an edge of four cores. `go test ./test -run '^$' -bench Kafka -benchtime 1x` has franz-go read four million records of about 190 bytes, and checks the sum of their checksums.
This is one run on a busy shared machine, with the three replicas, the edge and the client all on three cores:

| shares | members | records/s | edge, ns for a record | replicas, ns for a record |
|---|---|---|---|---|
| 1 | 1 | 460,000 | 855 | 1,735 |
| 8 | 1 | 500,000 | 828 | 3,418 |
| 8 | 8 | 501,000 | 878 | 3,325 |
| 64 | 8 | 250,000 | 1,330 | 6,613 |

At 850 ns, four cores would bound the edge at about 4.7 million records a second. In its profile system calls took 31%, copying and clearing memory 19%, the two ciphers 17%, and making batches 14%. Nothing has been tuned.
The replicas spent more than the edge, and more for each further share. [That is mended](shares-read-once.md), and on a quiet machine eight members now get 1.4 to 2.6 million records a second.
One member got 712,000 from one partition and 966,000 from eight, in one run at `a50b29a4`. Its fetches go one at a time, and each waits for a commit.
