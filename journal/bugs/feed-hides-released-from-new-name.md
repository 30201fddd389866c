# A new name that was served from an edge's feed was not told *released*

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Under a limit, with another reader following the prefix at the same edge, new names began after released records without the word: 9 of 12 second filters of an MQTT SUBSCRIBE, 10 of 12 second SUBSCRIBEs, and 8 of 12 HTTPS names that were read on a new connection. The records had gone before the name was made.
- **Cause:** Only a replica knows whether to say *released*. The edge asked one only for the first read of the connection that had opened a position, and served any other from its feed.
- **Fix:** The first read of every reader that may have a named position goes to a current replica, and so do its later ones until a replica has served it.
- **Test:** `TestANewNamedReaderIsToldReleasedThoughTheFeedHasItsRecords` in `internal/edge/reads`.
- **Cost:** At most one more scan for each connection of a named reader, each MQTT subscription, and each `GET /v1/records` in each group, since an HTTPS call does not say whether it has a name. No more barriers: a first read already waited for one.
