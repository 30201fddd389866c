# A replica that was rebuilt under fast clocks could not be renewed, replaced or moved

- **Found by:** reading the code, by a model.
- **How it showed:** The three commands refused that replica until the date that the clocks had shown. After a restore, `move` and `replace` still did.
- **Cause:** A successor's certificate must be dated after its predecessor's, and the log refused a revocation that was over a minute ahead.
- **Fix:** A renewal has the date of the rebuild. A replacement or a move is dated a nanosecond after the latest date that the folder knows for that replica, and its revocation is marked as dated ahead on purpose. A primary does that for a move only within a second of a date that it already has, so a fast clock on an operator's machine is still refused.
- **Test:** `TestAReplicaThatWasDatedByClocksThatWereAheadCanBeRenewedAndMoved` and `TestASuccessorsReplicasAreDatedAfterTheRevocationsThatItInherits`.
- **Cost:** None. If such a replica is replaced while its group has no primary, the revocation waits for its date, and `status` says that it is not in force.
