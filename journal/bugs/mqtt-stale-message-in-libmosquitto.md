# Mosquitto's library can hand on an old message in place of a new one (open)

- **Found by:** an independent test, by a model.
- **How it showed:** `mosquitto_sub -q 2` with a clean session ran a cancelled command 33,000 records later, and lost the record that had its packet id. With a persistent session, 225 failures of its link under load doubled 351 of 67,000 records, and lost as many. After 150 none was.
- **Cause:** The library keeps every copy of a PUBLISH that has had no PUBREL, also through a clean start. The edge avoids those ids only in a persistent session, and only the last 4,096 of each kind.
- **Tried:** Counting only the ids that were within the client's window, which took the limit from about 40 failures to about 200. A longer list would only put it off, since there are 65,535 ids.
- **Remedy:** Use a persistent session and restart the program now and then, or subscribe at QoS 1.
- **Test:** `TestACleanStartAvoidsTheIDsOfUnreleasedMessages` and `TestASessionAvoidsEveryIDThatWasPublishedTwice` in `internal/edge/mqttconn`, which are expected to fail.
