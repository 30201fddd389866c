# `promote` gave a revoked machine a new certificate

- **Found by:** an independent test, by a model.
- **How it showed:** A standby's replica was down at the promotion, and the operator replaced it. The old machine returned first. `promote`, run again as it advises, started that machine, which then read every record and voted.
- **Cause:** The order to start carries a certificate of the present date. It went to whatever waited at the node's address.
- **Fix:** The operator's connections to a standby refuse a certificate that the folder has replaced or revoked, or that the running groups have revoked. Revocations that the promotion inherited do not count, since those are of the old cluster's nodes.
- **Test:** `TestAPromotionStartsNoMachineThatHasBeenReplaced`.
- **Cost:** A repeated `promote` first asks each group's primary. With none, it knows only its own folder's replacements.
