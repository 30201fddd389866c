# A Kafka client with its own offsets is taken for a group's reader

- **Found by:** an independent test, by a model.
- **How it showed:** kcat had once read a group's offsets without joining it. Later another kcat, with the same credential and its own offset, passed a discard without an error.
- **Cause:** a group's readers are [known by credential and client id](../kafka-groups-and-losses.md), and were forgotten only when a member left.
- **Fix:** they are also forgotten when the last client of a group without members hangs up. At first that forgot all readers, so a check of the lag made a running one skip records (`TestACheckOfAKafkaGroupsLagLeavesItsReaderKnown`). Readers from before that client came are now kept. **Still open** while such a reader runs, or if it or its edge died without a word.
- **Test:** `TestAKafkaClientIsNotTakenForAReaderThatHasHungUp`. `TestAKafkaClientThatIsTakenForAGroupsReaderSkipsNothingAndThePositionShowsTheLoss` shows what holds otherwise.
