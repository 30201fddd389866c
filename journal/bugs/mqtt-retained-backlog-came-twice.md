# Records with RETAIN came twice on overlapping filters

- **Found by:** an independent test, by a model.
- **How it showed:** Five waiting readings reached `mosquitto_sub -c -q 2` as 1 1 2 3 4 2 3 5 4 5.
- **Cause:** Every such record from before a SUBSCRIBE was taken for a retained message, of which each filter gets a copy.
- **Fix:** They are merged as any others. A new filter that passes a topic's retained message in the log asks for it separately.
- **Test:** `TestRecordsWithRetainComeOnceOnOverlappingFilters` and `TestANewFilterGetsARetainedMessageThatItPassesInTheLog` in `internal/edge/mqttconn`.
