# One group's outage stopped a subscriber's other groups

- **Found by:** an independent test, by a model.
- **How it showed:** A subscriber at QoS 2 had a window of a group's records when that stopped, and got nothing from the first group.
- **Cause:** Each PUBREL waited for a position in the stopped group, and kept its place in the window.
- **Fix:** A PUBREL waits only for the session. No group takes more packet ids than it leaves free.
- **Test:** `TestAGroupThatIsDownStopsNoOtherAtQoS2` in `internal/edge/mqttconn`.
