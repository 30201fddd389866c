# A PUBREL made a gateway run an expired or cancelled command

- **Found by:** an independent test, by a model.
- **How it showed:** Paho and Mosquitto reconnected 8 s after a command had ended, and their programs got it then.
- **Cause:** Only the PUBLISH was judged. Every packet id of an earlier connection got a PUBREL.
- **Fix:** The PUBREL is judged by the expiry, and for a fleet command by a new permit from the log. One that is withheld keeps its id for good.
- **Test:** `TestAStockClientDoesNotRunACommandThatExpiredBeforeItsPubRel` and `TestStockClientsGoOnAfterTwoHundredWithheldPubRels` in `test`; `TestACommandThatHasEndedGetsNoPubRel` in `internal/edge/mqttconn`.
- **Cost:** A fleet command at QoS 2 waits for one more commit.
