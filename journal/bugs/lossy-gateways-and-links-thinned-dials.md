# Lossy gateways beside slightly lossy links made idle edges leave dials unanswered

**Found by** an independent test, by a model. 0.7.0 does not have it.

**How it showed.** No interface was limited. Gateways that lost 30% of their packets dialled 300 times a second, and the paths between sites lost 2%. Edges then left 97% of all dials unanswered, also those of a host with a perfect path, and did not recover in 50 s. An eighth of the visits stored nothing within 20 s.
With 20% and 1% it was 47% of the dials. Either loss alone did no harm, nor did both at 100 dials a second.

**Cause.** The [gauge of dials](a-surge-of-dials-stopped-all-writes.md) took the handshakes' repeats for a full interface if most links had had any repeat within 500 ms. Every lossy path has that. The gateways' own loss does not fall with the cuts, and nothing refuted them.

In traces the two cases differ in the links, and not in the handshakes, which repeated 30 to 60% in both. At a full interface the links lost 10 to 45%, and nothing once the cuts had worked. On the lossy paths they lost 2% throughout.

**Fix.** The least that the links have lost in any of five spans of 2 s or more is the paths' own. Only a rise above it, beyond chance, confirms the handshakes. Until there has been a rise, the paths are granted 2%, since they may have turned lossy just now. `pathloss.go` has the rule, which [asks less of the links if the handshakes' loss is new](a-surge-of-dials-on-lossy-paths-was-cut-late.md).

`bench/overload --fleet dial --limit none --capacity 400 --steps 1:41 --loss 0.02 --fleet-loss 0.3` ran once with each version, on a busy machine. A further host with a perfect path dialled each edge ten times a second.

| | its dials that were answered, after the first 5 s | writes a second, of 520 | pending at the end |
|---|---|---|---|
| before | 0 to 10% | 276 | 8,222 |
| after | all | 513 | 372 |

**Not chosen.** That a rate cannot fill an interface that has carried far more. The servers' streams are most of a host's packets, so in the lossy trace its rate fell only from 4,100 to 2,200 a second. In the real overload it fell from 5,500 to 4,000 while the interface stayed full. No threshold between those is safe.

**Tests.** `TestLossyGatewaysBesideSlightlyLossyLinksLeaveNoDialUnanswered` and `TestALossThatOutlastsTheCutsEndsTheLimitOnDials` failed before. `TestDialsAreCutIfLossyLinksLoseFarMore` guards the other side.

**Cost.** Beside lossy gateways, links that begin to lose 4 to 10% are taken for a full interface until five spans have passed, which takes 10 s or more. The paths are never granted over 8%, so links that lose about 15% always are. `TestLinksThatHaveJustTurnedVeryLossyLeaveNoDialUnanswered` is expected to fail.
If an overload has kept the links lossy for all five spans, or has crept up as slowly, dials are cut only once the links lose up to 20%.

**A surge of dials with a silent loss may be worse.** `0196dda1` and `e5fdf424` ran in turn, three times each, with `--fleet dial --packets 3000 --capacity 400 --steps 0.3:5,3:8,0.3:22 --drain 3`. Other cases ran beside them, on an idle machine of 32 cores. Every audit passed.

| interface | | writes a second | longest gap, s | steady gateways' p99, s | pending at the end |
|---|---|---|---|---|---|
| silent | before | 467, 476, 481 | 0.3, 0.6, 1.3 | 3.8, 4.6, 5.4 | 2, 0, 11 |
| | after | 397, 382, 440 | 0.7, 2.1, 1.9 | 6.4, 6.8, 8.7 | 65, 249, 85 |
| driver | before | 820, 901, 829 | 0.3, 0.4, 0.7 | 1.0, 1.4, 1.8 | 0 |
| | after | 884, 794, 867 | 0.6, 0.3, 0.7 | 2.0, 0.9, 1.4 | 0 |

On a busy machine, three pairs with the silent loss and `4cb9b6e4` went the other way: p99s of 11.7, 5.6 and 6.2 s before, and 3.0, 4.3 and 4.3 after. The idle runs were not traced. A likely cause is that the first cut now waits for about ten repeats on the links, where one on each was enough.
**Not tried:** make that cut on the old sign, and keep it only if the rise follows within a second.
