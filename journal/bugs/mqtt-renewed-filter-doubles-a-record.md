# A filter that was renewed on a full disk doubled a record at QoS 2

- **Found by:** the simulator, at seed 713 with `-focus mqtt,full-disk`.
- **How it showed:** A session gave up `a/1`, got a record of that topic under `a/+`, and subscribed to `a/1` again. Its next connection delivered the record once more.
- **Cause:** A subscription passes what an earlier one in the session's list has brought. The renewal had moved `a/1` to the end, but the full disk stored only that it was renewed, and not the list.
- **Fix:** The order of the subscriptions is stored together with the ended ones.
- **Test:** `TestAFilterWhoseRenewalWasNeverStoredRepeatsNothingThatALaterOneHasBrought` in `internal/edge/mqttconn`.
- **Cost:** Format 6, and up to 65 bytes for a session that has ended a subscription.
