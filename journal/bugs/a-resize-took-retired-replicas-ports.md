# A third resize took the ports of retired replicas

- **Found by:** an independent test, by a model.
- **How it showed:** After a power cut the retired replicas started first, and the current ones could not listen.
- **Cause:** `cluster.toml` has only two lineups, and free ports were chosen from that.
- **Fix:** The operator's folder notes each replaced lineup's addresses in `earlier-peers.txt`, and no new replica or spare gets those ports.
- **Cost:** Each resize on the same hosts takes new ports. Another operator's folder knows only of its own resizes, and of the last two lineups.
- **Test:** `TestNoResizeGetsThePortsOfAnEarlierLineup`.
