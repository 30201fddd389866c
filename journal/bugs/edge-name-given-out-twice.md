# A hand edit of cluster.toml made `add-edge` give out a running edge's name

**Found by** trying the product as a new user would.

**How it showed.** With the middle of three edges deleted from the file, `add-edge` made a second `edge-2`. With two replicas appended, `salvage` succeeded, and made a cluster that could not start.

**Cause.** An edge's name was its place in the list, and nothing recorded how many replicas the cluster had been made with.

**Fix.** The file names each edge, and records the next number and the size of a group. A file of an earlier release is checked against the nodes' folders beside it.
A running cluster gives out the number from [its directory](../directory.md), and also counts the edges that are connected to it.

**Test.** `TestAnEdgeTakenOutByHandKeepsItsName`, `TestReplicasAddedByHandAreRefused`, `TestAnEdgeThatAFileOfAnEarlierReleaseHasLostKeepsItsName`, `TestOperatorsWithCopiesOfTheAuthorityNeverGiveOutOneName`.

**Cost.** `add-edge` asks the cluster, and waits up to 2 s for replicas that do not answer.
