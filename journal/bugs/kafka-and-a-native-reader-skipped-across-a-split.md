# Kafka and a native reader skipped records when they took turns across a split

- **Found by:** an independent test, by a model.
- **How it showed:** A consumer group had a backlog from before a split.
  1. `consume --name billing@meters` took over, in several runs. 50 of 176 records reached neither reader, and 130 of 160 after `split 0 --all`. There was no error and no lag.
  2. `consume` read part of the backlog, and the consumer group went on. 80 of 160 records reached neither.
  3. After `split 0 --all` and an upgrade, `consumers` showed no lag with 160 records unread.
- **Cause:** The parent's position, before the split, had two meanings. Kafka reads every gateway's records there. A native reader reads only those of the gateways that stayed, and the others in the child.
  `Share.At` took a native position for the group's offset (2), and the edge passed it on to the child as proof that the moved gateways' records were read (1).
  The parent's lag left out the moved gateways' part of the log, which after `--all` is all of it (3).
- **Fix:** A position that another kind of reader has advanced over log from before a split counts for Kafka only as far as the children's positions confirm it.
  - The parent already stores how far Kafka itself has come. Such a share is *overtaken*: that number stays, and no Kafka command moves the position (`kafkaCall.overtaken`). No checkpoint has a new field.
  - The edge tells a child only Kafka's own number. It does not search on from an overtaken one, since what the native reader released there may be unread. A grandchild asks each ancestor, since a child's position has the same two meanings.
  - When the group next reads or commits its offsets, the edge asks all descendants for their positions, and the parent goes back to the lowest (`KafkaTakeBack`). If the native reader has caught up, nothing goes back.
  - If the parent has released any of those records, the group is refused until a native reader has caught up in the child, which still holds them.
  - After `--all`, a consumer group's backlog counts half in each group, as after any split.
- **Not chosen:**
  - Only checking the holder in `positionAfter`. That leaves case 2, and case 1 returns as soon as Kafka takes the child's position again.
  - Serving the released records from the child, through the splice. That would end the refusal, but the splice goes by a salvage's skipped numbers, and there was no time to extend it.
  - Making a native position in the parent wait for the child's. Every native reader would pay for it.
- **Cost:** A change of reader can repeat records. One offset cannot say that some gateways' records before it are unread, so that cannot be avoided for Kafka. The edge goes by the child's position and does not search for its next record, so it may go back further than it must.
  To skip a record from before a split, the position must now be advanced in both groups. A group that returns after a native reader waits while a child is down. A grandchild costs one more question for each further ancestor.
- **Tests:** `TestKafkaAndANativeReaderSkipNothingWhenTheyTakeTurnsAcrossASplit`, of whose ten cases eight skipped records, while two require that nothing is repeated after a reader has caught up.
  `TestAKafkaGroupIsRefusedWhileOnlyASplitsNewGroupHasRecordsThatANativeReaderLeft` and `TestAKafkaGroupsBacklogInTheParentCountsAsLagAfterASplitThatMovesAll`.
  In the simulator, half of the seeds of `-focus split,kafka` have such a reader, with two planted bugs. It runs stand-ins for the edge's part. Once that reader has had a turn, the oracle lets a commit meet a gap, since Kafka has not fetched what it read.
