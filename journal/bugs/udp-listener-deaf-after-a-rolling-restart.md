# A listener by UDP heard nothing after a rolling restart of the edges

- **Found by:** an independent test, by a model.
- **How it showed:** After all three edges had restarted, commands waited for the next registration, up to 10 minutes. That was so even for listeners that had since read from the new edges.
- **Cause:** An edge keeps registrations in memory, and by UDP no connection closes when it stops. A listener acted on the signs of a restart only in the answer to a registration.
- **Fix:** An edge that stops tells each listener by UDP `retry_later`, which clients of 0.5.0 also take as the end of a registration. A Go listener registers again when a read or a confirmation meets a new run of an edge, and by UDP when it makes a TLS connection.
- **Tests:** `TestAListenerByUDPHearsACommandAfterEveryEdgeWasRestartedInTurn` and `TestAListenerByUDPThatMeetsARestartedEdgeRegistersAgain` in `test`, and `TestAListenerThatMustDialAgainRegistersAgainWithEdgesThatHaveForgottenIt` in `internal/gateway/consumer`.
- **Cost:** Each dismissed listener registers again at all its edges. So an edge dismisses 25,000 a second, or as many more as lets it stop in about 3 s. That pace has not been tried with a large fleet.
- **What remains:** The word is sent once, and can be lost. [Edges that crash or lose power](listener-misses-its-edges-power-cut.md) send none.
