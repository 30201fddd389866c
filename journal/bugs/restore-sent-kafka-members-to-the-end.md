# A restore could send a Kafka group's member to the end

- **Found by:** reading the code, by a model.
- **How it showed:** a member's offset was of the lost history, and the salvaged log had a record below it that was not known to be committed. Its fetch got `OFFSET_OUT_OF_RANGE`, on which most clients read from the end until they rejoin.
- **Cause:** the door refused every such fetch at once.
- **Fix:** a group's reader gets no records for 10 s instead. The restore has ended its membership, so it rejoins and reads the restored offsets in that time. Any other client is still refused at once. If it may be in a group, that is by [an error that causes no jump](../kafka-groups-and-losses.md#an-error-that-causes-no-jump).
- **Test:** `TestAKafkaGroupsReaderHasTimeToRejoinAfterARestore`.
