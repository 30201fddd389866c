# A successor's replica was born revoked

- **Found by:** an independent test, by a model.
- **How it showed:** A replica had been rebuilt on a spare at a date that the operator's clock had not reached. After `restore`, `salvage` or `promote` the new cluster never had a primary.
- **Cause:** A rebuild revokes the replica's name by the cluster's date. The successor inherited that, and its certificates had the operator's date.
- **Fix:** A successor's certificates are dated no earlier than the revocations of their names, which a standby's replicas report with the seam. A replica's certificate with such a date is valid at once. The date is exactly the revocation's, so that the next rebuild revokes it.
- **Test:** `TestASuccessorsReplicasAreDatedAfterTheRevocationsThatItInherits`.
- **Cost:** Until that date, `replace` and `move` refuse the replica and name the clock, as they do in the old cluster.
