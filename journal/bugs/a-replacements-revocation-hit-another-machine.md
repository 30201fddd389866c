# A replacement's revocation shut out a machine that it did not mean

- **Found by:** an independent test, by a model.
- **How it showed:** With no primary, `replace` cannot see a resize. The revocation that it printed also covered the resize's replica of that name, so the resize never ended, or all writes stopped. Run as a rebuild ended, `replace` revoked the spare, and made a folder that could never join.
- **Cause:** A revocation is a name and a time, and nothing checked who had that name by then.
- **Fix:** The primary refuses to revoke one of its replicas while a resize is planned, or if another machine has taken over since the command's survey. `replace` then takes its folder back. `--keep` refuses a certificate of an earlier lineup. A replacement on another host needs no command: the primary revokes its predecessor once it serves.
- **Cost:** To revoke a stolen replica during a resize, finish the resize or call it off.
- **Test:** `TestAReplacementsRevocationDoesNotShutOutTheReplicasOfAResize`, `TestAReplacementDoesNotRevokeASpareThatTookOverAfterItsSurvey`, `TestAMachineThatWasReplacedInAnOutageIsRevokedOnceItsSuccessorServes`.
