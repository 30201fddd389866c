# Replicas of a group came to share a host, or a site had a majority

**Found by** an independent tester (a model).

**How it showed.** Between two take-overs of a `spread`, one site had three of five. `move`, and `init` with a host typed twice, put two replicas on one host.

**Cause.** Only the final places were judged, and only `spread` and `--site` looked at hosts.

**Fix.** A replica that moves counts at both its places, and stays in its site if it can. Every command checks hosts. `replace` does not check sites, since after the loss of one, a replica anywhere is better than none.

**Tests.** `TestASpreadKeepsTheRulesInAnyOrderOfMoves`, `TestAHostIsNotGivenTwice` and `TestNoMachineGetsTwoReplicasOfAGroup`.

**Cost.** A spread may need a second run to be even.
