# A Kafka group was refused for good after a restore had remade its position

- **Found by:** an independent test, by a model. It came with the [fix for readers that take turns](kafka-and-a-native-reader-skipped-across-a-split.md), and was never released.
- **How it showed:** A split's parent had released records from after the split. A consumer group was made after the backup, and no native reader ever had its name.
  After `restore finish`, or a salvage of the parent, every OffsetFetch got `POLICY_VIOLATION`.
- **Cause:** A remade position begins at the oldest record, and has no Kafka entry. `kafkaCall.overtaken` took the distance from 0 to there for a native reader's progress.
  The group was sent back to the child's lower position, which the parent could not hold.
- **Fix:** A share that no reader has held since it was made is not overtaken, and Kafka's first take starts its entry there. The rule goes by the share's holder, whoever made the position.
  So it also covers a promotion, a position that an older version remade, and the untaken shares of a name that a native reader made. No checkpoint has a new field.
- **Not chosen:** A Kafka entry in `Remake`. That cannot tell a consumer group's name from another, and would leave out the positions that have been remade already.
- **Cost:** None known. A native reader that opens such a share and reads nothing still counts as having had a turn, and must catch up before the group is served.
- **Tests:** `TestAKafkaGroupWhosePositionASalvageHasRemadeBeginsAtTheOldestRecord`.
  The simulator's oracle had answered every refusal with a native reader's turn, even in seeds without that reader. Until it has had a turn, a refusal or an overtaken share now fails the run.
