# Holds that a cluster has lost return only with an operator's command

**Found by** reading the code. It is fixed for a salvage, for a restore of `data/`, and for a restore of whole machines that an edge outlasts. It is **open** if no edge does, and for an upgrade.

**How it shows.** A gateway is issued with `--follow` after a backup, and the cluster is restored from that backup. A command for the gateway, which has no position yet, is released as soon as an auditor has read it. The same goes for a gateway that an earlier version issued without telling the cluster.

**Cause.** The hold is in the lost part of the log. Only the register in the operator's folder still has it, and the cluster hears of that at the next command from there.

**Fix.** `salvage` runs in that folder, so it now puts the register's followers in the new log, before any client can write. It fails if the register is damaged, and names the line.

A cluster that [knows that it starts from copies](restored-packet-ids-swallowed-a-message.md) holds what it is unsure of. Its primary logs the mark `broker.Unsure` before any client's command,
and positions release nothing until the whole register has been told. Any operator's command does that, and `status` does it for a register without followers too.

Machines that were rolled back leave no such trace, but an edge that ran on has heard of a commit number that the new history skips. Its first ping on each new link gives
what it had heard when the last one ended, and the primary then logs the same mark.

**Why the rest is open.** With no such edge, machines that were rolled back look as they do after a power cut, and to hold everything after each unattended power cut would fill the disks.
A client's number cannot serve as the edge's does: any gateway could make one up, and so fill everybody's disks. To hold only topics that nobody is known to follow would not help
with a shared prefix, and on one group any topic can be followed. A node's files are older than the gateway. Its certificate could tell, but only once it connects, and the commands at risk are those of a gateway that has not.
An upgrade loses no hold: the earlier version never made it, and the upgrade's `status --wait` does.

**Tests.** `TestASalvageMakesTheHoldsThatItsDiskLacks`, `TestARestoredClusterHoldsCommandsForGatewaysIssuedSince`, `TestAnEdgeThatSawTheLostHistoryHasARolledBackClusterHoldCommands`,
`TestStatusLetsARestoredClusterWithoutFollowersReleaseForGood`, `TestStatusFreesARestoredClusterThatHasFilledItsLog`
and `TestARestoredClusterReleasesNothingUntilItIsToldOfTheRegister`. `TestARolledBackClusterHoldsCommandsForGatewaysIssuedSince` is expected to fail.
The second of these used to require that other records were released before any command had run, which no fix can allow.

**Cost.** The log grows after a restore until an operator runs `status`. So it does if every `data/` was only moved while the cluster was stopped. A folder that is itself older than the gateway ends the doubt without making its hold.
