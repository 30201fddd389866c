# After an upgrade a gateway ran the commands of a parent topic again

- **Found by:** an independent test, by a model.
- **How it showed:** Paho subscribed to both `a/#` and `a` at QoS 2, as 0.5.0 advises. At its first connection in format 6 it got the stored commands of `a` again. No release has this bug.
- **Cause:** The idle position of `a/#` was [widened](mqtt-wildcard-misses-its-parent.md) while it stood before records that had been acknowledged under `a`.
- **Fix:** No position is widened once the parent topic exists, and its reader goes on without that topic. Making `a/#` defer to `a` would not do, since a clean session may subscribe to `a` only later.
- **Cost:** Such a gateway's `a/#` still does not match `a`, as in 0.5.0. One of its sessions that stays narrow makes the others so too.
- **Test:** `TestAGatewayThatHasHadAParentTopicUnderItsOwnFilterDoesNotGetItAgain`.
