# `credential inspect` denied a refusal that the cluster had just made

- **Found by:** an independent test, by a model.
- **How it showed:** A meter's every write was refused for a wrong topic. `inspect` said that the cluster had no reason to refuse it.
- **Cause:** It looked only at the replies of a live session. MQTT refuses at the edge, and `publish` had closed its session. It then took "no finding" for "no reason".
- **Fix:** Each edge keeps its credentials' latest refusals, and `inspect` asks all edges. Without a finding it says what it has checked. The edge's core notes the refusals of every door that passes through it, so no door can forget to.
- **Rejected:** Keeping them in the log would let a refused device make the replicas write, and would miss those that never reach the log.
- **Beside it:** `replace` in a folder without the authority named a missing file, and now names the cause. A sink that had lost records gave commit numbers, which `consume --from` does not take. It now gives that command, with the time of its last row.
- **Tests:** `test/refusals_test.go`.
