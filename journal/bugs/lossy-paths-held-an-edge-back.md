# Lossy paths between sites halved the rate

**Found by** an independent test, by a model, before any release had the [ration](../rationing-replies.md).

**How it showed.** With 2% loss between sites, a burst after an idle time was cut from 16,000 writes a second to under 8,000, for as long as it lasted.

**Cause.** Every repeated segment in a surge cut the limit anew. The usual rate and the paths' usual loss are learnt only in a calm, so neither caught up.

**Fix.** After the first cut, repeats count in a surge only if gateways are missing replies too, or the links have stalled. Repeats that outlast the cuts end the limit, and the paths then count as lossy.

**It is only partly mended.** Three runs on an idle machine then carried all 16,100 writes a second on average. But each had seconds with a p99 of over 1 s, the last at seconds 10, 17 and 22 of 23, where 0.7.0 had at most 393 ms. Those were not traced.

**Second fix.** A trace showed the edge searching for the streams' room for 2 to 10 s, while its gateways missed next to no replies. A full interface loses replies too. So a cut that only repeats have caused now ends at the next repeat, if under 5% of the answers in its first 700 ms were to writes that had been answered before.
In three alternating runs on an idle machine, the last second with a p99 of over 1 s was none, 10 and 16, against 6, 19 and 22. So that is still not all of it. Lossy paths also delay answers, which makes gateways repeat.

**Test.** `TestABurstOnPathsThatHaveJustTurnedLossyIsSoonLetThrough`.
