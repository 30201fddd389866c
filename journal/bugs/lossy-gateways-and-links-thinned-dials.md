# Lossy gateways beside slightly lossy links made idle edges leave dials unanswered

**Found by** an independent test, by a model. 0.7.0 does not have it.

**How it showed.** No interface was limited. Gateways that lost 30% of their packets dialled 300 times a second, and the paths between sites lost 2%. Edges then left 97% of all dials unanswered, also those of a host with a perfect path, and did not recover in 50 s. An eighth of the visits stored nothing within 20 s.
With 20% and 1% it was 47% of the dials. Either loss alone did no harm, nor did both at 100 dials a second.

**Cause.** The [gauge of dials](a-surge-of-dials-stopped-all-writes.md) took the handshakes' repeats for a full interface if most links had had any repeat within 500 ms. Every lossy path has that. The gateways' own loss does not fall with the cuts, and nothing refuted them.

In traces the two cases differ in the links, and not in the handshakes, which repeated 30 to 60% in both. At a full interface the links lost 10 to 45%, and nothing once the cuts had worked. On the lossy paths they lost 2% throughout.

**Fix.** The least that the links have lost in any of five spans of 2 s or more is the paths' own. Only a rise above it, beyond chance, confirms the handshakes. Until there has been a rise, the paths are granted 2%, since they may have turned lossy just now. `pathloss.go` has the rule.

`bench/overload --fleet dial --limit none --capacity 400 --steps 1:41 --loss 0.02 --fleet-loss 0.3` ran once with each version, on a busy machine. A further host with a perfect path dialled each edge ten times a second.

| | its dials that were answered, after the first 5 s | writes a second, of 520 | pending at the end |
|---|---|---|---|
| before | 0 to 10% | 276 | 8,222 |
| after | all | 513 | 372 |

**Not chosen.** That a rate cannot fill an interface that has carried far more. The servers' streams are most of a host's packets, so in the lossy trace its rate fell only from 4,100 to 2,200 a second. In the real overload it fell from 5,500 to 4,000 while the interface stayed full. No threshold between those is safe.

**Tests.** `TestLossyGatewaysBesideSlightlyLossyLinksLeaveNoDialUnanswered` and `TestALossThatOutlastsTheCutsEndsTheLimitOnDials` failed before. `TestDialsAreCutIfLossyLinksLoseFarMore` guards the other side.

**Cost.** Beside lossy gateways, links that begin to lose 4 to 10% are taken for a full interface until five spans have passed, which takes 10 s or more. The paths are never granted over 8%, so links that lose about 15% always are. `TestLinksThatHaveJustTurnedVeryLossyLeaveNoDialUnanswered` is expected to fail.
If an overload has kept the links lossy for all five spans, or has crept up as slowly, dials are cut only once the links lose up to 20%.
