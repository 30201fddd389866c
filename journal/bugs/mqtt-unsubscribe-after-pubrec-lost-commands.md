# A live command was lost if its filter ended between its PUBREC and its PUBREL

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** A persistent Paho gateway at QoS 2 sent the PUBRECs of five commands, unsubscribed, reconnected and subscribed again. Its program got none of them.
- **Cause:** No subscription was left to read the records, so nothing showed that they were live, and their PUBRELs were withheld.
- **Fix:** The connection reads them through the ended subscription, and judges them as usual. Such a fleet command is `may_have_had`, since its PUBLISH went on another connection.
- **Test:** `TestACommandWhoseFilterEndsAfterItsPubRecIsStillJudged` in `internal/edge/mqttconn`.
