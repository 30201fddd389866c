# A move that was called off took over, or left a wrong port

**Found by** an independent tester (a model).

**How it showed.** The abandoned machine rebooted, had the real replica revoked, and no command could find it. With several groups, calling off could also leave a port in `cluster.toml` on which nothing listened.

**Cause.** Calling off was only one more move, to the old host. It told the cluster nothing, and started from the abandoned ports.

**Fix.** Calling off, or choosing another host, commits a revocation under the name `replica-N (its moves)`, which the primary checks as it proposes a take-over. It fails if the take-over came first. The former addresses are put back.

**Tests.** `TestAMoveThatWasCalledOffCannotTakeOver`.

**Cost.** Two commits. A primary of 0.3.0 does not heed them.
