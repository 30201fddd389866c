# An MQTT session expired up to three hours late if its edge was stopped

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** An edge was stopped with SIGTERM. A session of 3 s, whose client had been connected there, was present 20 s later. Nothing was lost, but its positions held the log meanwhile.
- **Cause:** An edge that stops ends its MQTT connections at once, and logged nothing more for them.
- **Fix:** Such connections are made under their edge's [lease](../mqtt-wills-and-retained.md). An edge that stops gives that up in one command, and a dead edge's runs out after 15 s.
- **Test:** `TestAnMQTTSessionExpiresAfterItsEdgeWasStopped` in `test`.
- **Cost:** One small command every 2 s from each edge that has such a connection, in each group.
