# A split did not end in a saturated group

- **Found by:** an independent test, by a model, at `4935ae46`, as a lead.
- **How it showed:** A split did not end in 75 s, though its new replicas were within 30 entries of the log's end. That run was not repeated. In the simulator, new replicas whose syncs take 220 ms show the same.
- **Cause:** A new replica was ready only if it reached, within 200 ms, what the primary had. Where every queue is long, none does. So the group that most needs more machines could not get them.
- **Fix:** Each miss that is no closer than an earlier one adds a sixteenth to the time allowed, up to 2 s. A replica that is still gaining is held to 200 ms. Offers still go out every 200 ms, since the primary forgets them after 500.
- **Test:** `TestAResizeEndsThoughItsNewReplicasNeverComeClose`.
- **Cost:** Writes wait at such a fork for as long as the new replicas are behind.
