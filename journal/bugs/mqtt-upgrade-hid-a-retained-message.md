# After an upgrade, a replaced retained message hid the current one

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** Gateways of two groups had retained one topic under 0.5.0. In format 6 a subscriber got only the older message.
- **Cause:** Neither had a time, so the first group's was taken for the newest.
- **Fix:** Only a message that has a time hides others. Nothing stored says which of the old ones is later, so both come, as in 0.5.0, until the topic is next written.
- **Test:** `TestNoRetainedMessageWithoutATimeHidesAnothers` in `internal/edge/mqttconn`.
