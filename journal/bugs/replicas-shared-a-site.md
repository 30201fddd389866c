# Replicas of a group came to share a host, or a site had a majority

**Found by** an independent tester (a model).

**How it showed.** Between two take-overs of a `spread`, one site had three of five. `move`, and `init` with a host typed twice, put two replicas on one host.
A second tester found that `replace --host` gave a site a majority in silence, and took a host that another replica had yet to leave, whose move could then be called off.

**Cause.** Only the final places were judged, and only `spread` and `--site` looked at hosts.

**Fix.** A replica that moves counts at both its places, and stays in its site if it can. Every command checks hosts. `replace` checks sites too. After the loss of one, a replica anywhere is better than none, so it accepts a host that no site lists, and its refusal says so.

**Tests.** `TestASpreadKeepsTheRulesInAnyOrderOfMoves`, `TestAHostIsNotGivenTwice`, `TestNoMachineGetsTwoReplicasOfAGroup`, `TestAReplacementKeepsOffAHostThatAnotherHasYetToLeave` and `TestAReplacementGivesNoSiteAMajority`.

**Cost.** A spread may need a second run to be even. While no replica of a group answers, `replace` cannot tell which of its moves are pending, and counts none.
