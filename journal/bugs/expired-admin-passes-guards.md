# With an expired `admin.pem`, running replicas were taken for dead

**Found by** an independent tester (a model).

**How it showed.** `salvage` ran beside a primary, and `replace` remade a running replica.

**Cause.** Only an HTTP 403 counted as a refusal. An expired certificate is refused in TLS.

**Fix.** A replica that completes its half of the handshake and then hangs up counts as running. That does not depend on the alert, which a reset can overtake.

**Test.** `TestAnExpiredAdminTakesNoRunningReplicaForDead` in `test`.

**Cost.** A command that asks a replica in the instant that it dies must be repeated.
