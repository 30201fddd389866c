# A revoked gateway's waiting Collect got a later command

- **Found** by an independent test, by a model. An edge was paused while a listener's `Collect` lay in its socket. The gateway was revoked, and a command was stored. When the edge went on, the gateway got that command.
- **Cause:** The edge permitted the `Collect` before it had read the revocation from the replicas. A revocation ends connections and registrations, but a read by datagram is neither. 0.6.0 lacked the check too, and was not seen to lose the race.
- **Fix:** Such a read is looked at again when it is answered. It waits for a barrier, whose answer now brings the revocations that the edge has heard by then. One that has been overtaken gets `retry_later`, and its repeat is checked afresh.
- **Test:** `TestACollectThatARevocationOvertakesGetsNoRecord`.
