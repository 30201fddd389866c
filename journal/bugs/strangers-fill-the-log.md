# Connections with no certificate made the log grow

- **Found by:** an independent tester (a model).
- **How it showed:** 42,400 bare connections to the MQTT port filled a small disk budget in 33 s, while a consumer was away.
- **Cause:** Each new socket passed a barrier through the log before its handshake, and barriers were logged unless the disk was nearly full.
- **Fix:** From format 3 no barrier is logged. All are confirmed by heartbeats, as they were on a full disk, and the primary asks for those beats at once. No rule or frame changes: the request is a spare bit, and a replica of 0.3.0 answers at its next regular beat. `TestAReaderThatALimitOutrunsGoesOnWithWhatRemains` had relied on a barrier's entry to push a size limit past a new position. It now writes records to do so, and keeps its assertion.
- **Test:** `TestBarriersLeaveTheLogAsItIsAndWaitForNoHeartbeat` in `internal/replica`.
- **Cost:** Up to 500 more beats a second from each replica while barriers come without pause, in place of as many synced entries.
