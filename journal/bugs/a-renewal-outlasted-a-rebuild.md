# A certificate that was renewed during a rebuild escaped its revocation

- **Found by:** an independent test, by a model.
- **How it showed:** `renew` ran while a spare copied the log. With its new certificate the old machine was heard as the replica whenever the spare was down.
- **Cause:** A take-over revokes the certificates from before its seat's date. `renew` refused during a move for that reason, but did not look at seats.
- **Fix:** It refuses a replica that the primary is rebuilding. It asks the primary and not the directory, so that a group whose certificates have ended can still be renewed.
- **Cost:** None.
- **Test:** `TestAReplicaIsNotRenewedWhileItIsBeingRebuilt`.
