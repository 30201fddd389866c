# Lossy paths between sites halved the rate

**Found by** an independent test, by a model, before any release had the [ration](../rationing-replies.md).

**How it showed.** With 2% loss between sites, a burst after an idle time was cut from 16,000 writes a second to under 8,000, for as long as it lasted.

**Cause.** Every repeated segment in a surge cut the limit anew. The usual rate and the paths' usual loss are learnt only in a calm, so neither caught up.

**Fix.** After the first cut, repeats count in a surge only if gateways are missing replies too, or the links have stalled. Repeats that outlast the cuts end the limit, and the paths then count as lossy.

**It is only partly mended.** Three runs on an idle machine then carried all 16,100 writes a second on average. But each had seconds with a p99 of over 1 s, the last at seconds 10, 17 and 22 of 23, where 0.7.0 had at most 393 ms. Those were not traced.

**Second fix.** A trace showed the edge searching for the streams' room for 2 to 10 s, while its gateways missed next to no replies. A full interface loses replies too. So a cut that only repeats have caused now ends at the next repeat, if under 5% of the answers in its first 700 ms were to writes that had been answered before.
In three alternating runs on an idle machine, the last second with a p99 of over 1 s was none, 10 and 16, against 6, 19 and 22. So that is still not all of it. Lossy paths also delay answers, which makes gateways repeat.

**Test.** `TestABurstOnPathsThatHaveJustTurnedLossyIsSoonLetThrough`.

## The rest of it

Traces with `bench/overload --limit none --loss 0.02` showed edges that stayed at about half of their load to the end of a run. The second fix had one chance. It lapsed if a delay had engaged the brake, if no repeat came within 700 ms, or if a pause of a link had made gateways repeat 5%.
The limit's growth and the cuts then balanced, as TCP's do on a lossy path. Beside gateways that lose a tenth or more, every repeat was a deep cut, and in the model the limit stayed at 1,000 replies a second.

**No count tells the cases apart.** Under a limit that fitted a full interface, an edge's links lost 1.3%, and gateways repeated 0.5%. On lossy paths that was 2% and 1%.

**Third fix.** So the edge makes a trial. A limit that repeats have set stays suspect until the links have had 2 s and 300 segments without one. From the third repeat on, the limit does not rise, and each repeat lowers it by 6%. At a full interface they soon stop.
If they go on to the seventh, the limit ends, and what the links and the gateways repeated meanwhile counts as their paths' own. A later rise above that is believed again. This replaced the end of a limit after cuts of 40%, which was seldom reached.

These are means of twenty seeds of the unit tests' model, with 200 segments a second on links that have just begun to lose 2%. They are for the minute after the first 8 s.

| | gateways repeat | before | after |
|---|---|---|---|
| share of a burst that leaves, with room for all | nothing | 1.00 | 1.00 |
| | a fifth | 0.24 | 1.00 |
| share of a full interface that is used | nothing | 0.64 | 0.97 |
| | a fifth | 0.34 | 0.97 |

In `speedsim`, with sound paths and a silent loss, ten seeds carried 0.86 to 0.93 of the capacity at twice that load, and now carry 0.87 to 0.93. At three times it was 0.52 to 0.93, and is 0.82 to 0.93.

| what failed | why |
|---|---|
| **A wrong guess:** that a repeat which a pause has caused arrives before its write has run, and need not count | Most came 100 to 250 ms after it, and those for lost replies 150 to 300. |
| Keep the early verdict open until the links are clean, also beside a queue | `speedsim` then ended the limit in real overloads, and one seed carried 0.01. Links that hardly work bring no answers, so none is seen to be missed. Nor did anything set the limit again. |
| Make no trial while most replies are no answers | Starved edges on lossy paths stayed at 1,000 replies a second. |
| Take 300 clean segments for proof, however soon, and trust that for 30 s | With a loss of 1%, chance often gives that. |

**Tests.** `TestNothingElseMakesLossyPathsPassForAFullInterface`, `TestAFullInterfaceIsFoundBesideLossyPathsAndGateways` and `TestAHeavySilentOverloadIsNotTakenForLossyPaths` failed before.

**What remains.** The first cut is still made, since waiting for proof costs a real overload too much. It lasted 1 to 2 s in real runs, 3 to 6 s beside lossy gateways, and up to 12 s on starved processors.
Where lossy paths and a full interface begin together, the model's busier links carry 0.4 of the capacity in the first 8 s, against 0.4 to 0.6 before.

On an idle machine of 32 cores, `0196dda1` and `e5fdf424` ran in turn, three times each. With `--limit none --steps 0.02:3,0.85:17 --loss 0.02`, the last second with a p99 of over 1 s was none, 3 and 15 before, and 5, none and 5 after. The burst begins at 3.
With `--limit silent --steps 0.5:3,2:7,0.5:10` they carried 17.4 to 18.3 thousand writes a second before, and 17.9 to 18.2 after. Steady gateways' p99 was 1.0 to 1.4 s, and 1.2 to 1.3.
