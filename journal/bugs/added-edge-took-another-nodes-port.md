# An added edge took another node's port

- **Found by:** an independent test, by a model.
- **How it showed:** With `--base-port 7402`, a second edge on a host took the first one's MQTT and metrics ports, and exited. In a cluster of `--open-metrics`, an added edge served metrics only on loopback.
- **Cause:** Only the addresses that nodes dial were compared.
- **Fix:** All five of the new edge's ports are compared with all ports on that machine, of spares and of planned or retired replicas too. Its metrics are open if every listed edge's are.
- **Tests:** `TestTheNextEdgeTakesNoAddressOfAnotherNode`, `TestTheNextEdgesMetricsAreAsOpenAsTheOthers`.
- **Cost:** None.
