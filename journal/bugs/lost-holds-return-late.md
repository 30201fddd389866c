# Holds that a cluster had lost returned only with an operator's command

**Found by** reading the code.

**How it showed.** A gateway is issued with `--follow` after a backup, and the cluster is restored from that backup. A command for the gateway, which has no position yet, is released as soon as an auditor has read it.

**Cause.** The hold is in the lost part of the log. Only the register in the operator's folder still has it.

**Fix.** `salvage` puts the register's followers in the new log, and nothing is released until `restore finish` has done so again and listed them. A cluster that was put back in another way stops if it can tell. See [going back in time](../going-back-in-time.md).

**What was tried before.** In format 4 a cluster that took itself for restored logged a mark, and any operator's command ended that. To hold everything after each power cut would fill the disks, and a client's number cannot serve as proof: any gateway could make one up.

**Tests.** `TestASalvageMakesTheHoldsThatItsDiskLacks`, `TestARestoredClusterHoldsCommandsForGatewaysIssuedSince`, `TestAnEdgeThatSawTheLostHistoryStopsARolledBackCluster` and `TestFinishFreesARestoredClusterThatHasFilledItsLog`.

**Cost.** The log grows until the restore is finished. A rollback of every machine and edge without a salvage cannot be noticed, and is not supported. A folder that is itself older than the gateway cannot make its hold.
