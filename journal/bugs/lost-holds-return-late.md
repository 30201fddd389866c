# Holds that a cluster has lost return only with an operator's command

**Found by** reading the code. It is fixed for a salvage, and **open** for a restore and an upgrade.

**How it shows.** A gateway is issued with `--follow` after a backup, and the cluster is restored from that backup. A command for the gateway, which has no position yet, is released as soon as an auditor has read it. The same goes for a gateway that an earlier version issued without telling the cluster.

**Cause.** The hold is in the lost part of the log. Only the register in the operator's folder still has it, and the cluster hears of that at the next command from there.

**Fix.** `salvage` runs in that folder, so it now puts the register's followers in the new log, before any client can write. It fails if the register is damaged, and names the line.

**Why the rest is open.** A restore or an upgrade runs no command. No node has the register, and a gateway that has never connected has shown nobody its certificate. The nodes could only release nothing until an operator has spoken. They cannot tell a restore from a power cut, so every unattended power cut would then fill the disks.
The manual's steps for a restore end with `status --wait`, which makes the holds or fails.

**Tests.** `TestASalvageMakesTheHoldsThatItsDiskLacks`, and `TestARestoredClusterHoldsCommandsForGatewaysIssuedSince`, which is marked as expected to fail.
