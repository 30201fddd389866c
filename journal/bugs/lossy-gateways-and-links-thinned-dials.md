# Lossy gateways beside slightly lossy links make idle edges leave dials unanswered (open)

**Found by** an independent test, by a model. 0.7.0 does not have it.

**How it shows.** No interface was limited. Gateways that lost 30% of their packets dialled 300 times a second, and the paths between sites lost 2%. Edges then left 97% of all dials unanswered, also those of a host with a perfect path, and did not recover in 50 s. An eighth of the visits stored nothing within 20 s.
With 20% and 1% it was 47% of the dials. Either loss alone did no harm, nor did both at 100 dials a second.

**Cause,** by the code. The [gauge of dials](a-surge-of-dials-stopped-all-writes.md) takes the handshakes' repeats for a full interface if most links have had any repeat within 500 ms. Every lossy path has that. The gateways' own loss does not fall with the cuts, and nothing refutes them.

**Why that fix stays.** Before its last step the same case left 66% unanswered, and a surge of dials with a silent loss stopped all writes for up to 50 s.

**Not tried.** Counting only the links' repeats above their background. Ending the limit when several cuts have not lowered the handshakes' loss, while the links still deliver. Either needs runs of `bench/overload --fleet dial --limit silent`, since open connections keep a full interface full for seconds after a cut.

**Test.** `TestLossyGatewaysBesideSlightlyLossyLinksLeaveNoDialUnanswered` is expected to fail.
