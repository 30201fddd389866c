# A backup gave an empty audit trail

- **Found by:** a trial of the manual, by a model.
- **How it showed:** `consume '$audit/' --from BACKUP` printed nothing and succeeded, though an operator had changed a limit.
- **Cause:** A replay reads the log's records, and the trail is kept in the state.
- **Fix:** That prefix is refused, with the way to read it.
- **Test:** `TestABackupIsNotSaidToHaveAnEmptyAuditTrail`.
