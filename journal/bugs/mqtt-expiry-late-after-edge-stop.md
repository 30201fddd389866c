# Open: an MQTT session expires up to three hours late if its edge was stopped

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** An edge was stopped with SIGTERM. A session of 3 s, whose client had been connected there, was present 20 s later. Nothing was lost, but its positions hold the log meanwhile.
- **Cause:** An edge that stops ends its MQTT connections at once, and logs nothing more for them. The cluster treats them as it does those of an edge that has died.
- **Fix:** None was built. The edge would have to commit a last word for each connection before it exits, while the same clients connect to other edges. That needs measuring with a full edge.
- **Test:** `TestAnMQTTSessionExpiresAfterItsEdgeWasStopped` in `test`, which is expected to fail.
- **Cost:** None.
