# In format 5 a command whose PUBREL was withheld was called delivered

- **Found by:** an independent test, by a model. No release had it.
- **How it showed:** During a rolling upgrade, a command that was cancelled before its PUBREC was never run, and its fate was `delivered`.
- **Cause:** In that format the position moves at the PUBREC, and the command was judged afterwards.
- **Fix:** It is judged first. Once its position moves, its PUBREL is always sent.
- **Test:** `TestInFormat5APositionPassesAFleetCommandOnlyOnceItIsJudged` in `internal/edge/mqttconn`.
