# A Kafka client with its own offsets was taken for a group's reader

- **Found by:** an independent test, by a model.
- **How it showed:** kcat had once read a group's offsets without joining it. Later another kcat, with the same credential and its own offset, passed a discard without an error.
- **Cause:** the door took any fetch with the credential and client id of a group's reader for that reader's, and gave it no error.
- **Fix:** [every client is told](../kafka-groups-and-losses.md), and client ids play no part.
- **Test:** `TestAKafkaClientIsNotTakenForARunningReaderOfItsCredentialAndID`.
