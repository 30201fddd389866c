# A clean consumer's second filter could hide records from its first

- **Found by:** reading the code, by a model. No release had it.
- **How it showed:** Records that the first filter had yet to send were passed, if they matched the second.
- **Cause:** The second started at the present, and its start was taken for what the client had acknowledged.
- **Fix:** Only the start of a subscription that has a position, and is not the later one, counts.
- **Test:** `TestACleanConsumerLosesNothingToALaterFilterThatStartsAtThePresent` in `internal/edge/mqttconn`.
