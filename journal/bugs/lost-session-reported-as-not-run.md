# After a restore, `credential inspect` said that an acknowledged write had not run

**Found by** an independent tester (a model).

**How it showed.** Asked about a session of the lost history, every replica answered `not_applied`. An operator who then sent the command again had it carried out twice.

**Cause.** The lack of a receipt counted as proof for any session number between the horizon and the credential's latest, also one that the log had skipped.

**Fix.** A replica's answer lists the skips, and a session within one has the outcome `unknown`.

**Test.** `TestASessionOfALostHistoryHasAnUnknownOutcome` in `internal/ops/admin`.

**Cost.** One more field, `skipped`, in the JSON.
