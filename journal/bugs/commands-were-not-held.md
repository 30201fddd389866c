# A command was released before its gateway had read it

**Found by** an independent tester (a model).

**How it showed.** `credential issue --follow` succeeded though the cluster was out of reach: with `--offline`, from a folder that had never seen the cluster or that held a replica's log, and for a revoked name. From a folder that was older than a move, `status --wait` failed to tell the cluster and said nothing. An auditor's position then released the gateway's command.

**Cause.** The command guessed, from files in the folder, whether the cluster had run and whether it would find out by itself. It wrote the certificate first and told the cluster afterwards.

**Fix.** There is no guess. The cluster commits the hold, and only then is a certificate handed out. No exception is sound: a folder cannot know whether its cluster has started, nor whether another folder has revoked a name that it rotates. A survey is repeated after it learns of a move, and `status --wait` fails if the register cannot be told.

**Tests.** `TestAFollowerIsIssuedOnlyOnceTheClusterHoldsItsRecords`, `TestAFolderFromBeforeThePrimaryMovedTellsOfFollowers` and `TestStatusDoesNotSayAllIsWellWhileAHoldIsMissing`. The first replaces two tests that required issuing to succeed with a warning, which was the bug.

**Cost.** Such gateways cannot be issued before the first start, in an outage, or on a machine that cannot reach the cluster. Each is logged twice. Holds that a cluster has lost or never had are [another bug](lost-holds-return-late.md).
