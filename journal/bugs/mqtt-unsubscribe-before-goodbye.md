# An UNSUBSCRIBE just before a DISCONNECT was dropped

- **Found by:** an independent test, by a model.
- **How it showed:** The subscription and its position stayed.
- **Cause:** The end of a connection dropped all changes that it had not stored.
- **Fix:** The connection's last command stores them, and any SUBSCRIBE too.
- **Test:** `TestChangesJustBeforeAGoodbyeAreStored` in `internal/edge/mqttconn`.
