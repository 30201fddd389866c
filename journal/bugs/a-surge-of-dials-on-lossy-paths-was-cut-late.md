# A surge of dials on lossy paths was cut late

**Found by** an independent test, by a model. It came with [the rule for lossy gateways](lossy-gateways-and-links-thinned-dials.md).

**How it showed.** The paths between sites lost 5%, and a surge of dials filled interfaces that lose packets silently. Writes stopped for 2.4 to 5.8 s, against 0.8 to 1.3 s with `4cb9b6e4`. No audit failed.

**Cause.** Only a rise of the links' repeats beyond chance confirmed the handshakes' loss. A full interface leaves the links 40 to 80 segments a second, and among so few 20% is not beyond chance.
So the first cut came late, and the rise came and went while the interface stayed full. The samples between counted as clean. They raised the usual rate, from which the cuts start, and let the limit end.

**Fix.** The handshakes' own past is evidence too.
- For 10 s after they were last sound, their missing packets need only a heavy loss on the links: 10%, and 1.5 times the paths' own.
- A heavy rise that they confirm lasts until the links are back under 1.5 times the paths' own.
- No usual rate is learned while they have just begun to miss packets and the links repeat segments.

`bench/overload --fleet dial --packets 3000 --capacity 400 --steps 0.3:14,3:8,0.3:14 --limit silent --loss 0.05 --drain 6` ran on four shared cores of a busy machine. Before and after wrote a trace. A dash is a p99 that the run could not give. Every audit passed.

| | longest gap, s | steady gateways' p99, s | commands' p99, s | pending at the end |
|---|---|---|---|---|
| before | 1.9, 9.8, 9.3 | -, -, - | 17.3, -, 19.1 | 5,533, 11,246, 7,731 |
| after | 2.3, 0.9, 1.9, 2.1, 3.3 | 12.5, 6.1, 7.4, 6.6, 8.9 | 6.6, 5.1, 6.4, 4.8, 6.0 | 3,001, 220, 2,392, 599, 46 |
| `4cb9b6e4` | 2.3, 11.4, 7.1 | 9.8, -, 15.3 | 6.2, -, 13.6 | 2,803, 7,668, 4,784 |

These runs are few and vary widely. They show a gain, but not that the best figures of `4cb9b6e4` are back.

**What failed.** Two earlier forms waited until the handshakes repeated 20%, not 8%, and still learned the usual rate. They had gaps of 7.2 and 4.8 s. At one edge that rate grew sevenfold before the first cut.
The first also measured the rise against at most 8% of own loss. In the model, links that steadily lost 13% then had up to 19% of the dials unanswered.

**Tests.** `TestDialsAreCutSoonAndStayCutIfLossyLinksSendLittle` failed before. At 40 segments a second, the first cut took over 1.5 s in 36 of 50 seeds, and the limit lapsed in 34. It is now 15 and 6. The test's bounds, 20 and 10, were set after seeing that.
`TestARateAtWhichHandshakesBeganToMissPacketsIsNotTakenForCarried` fails without the third rule. `TestLossyGatewaysThatBeginToDialBesideLossyLinksAreAnswered` guards the other side.
With `--limit none --steps 1:25 --loss 0.02 --fleet-loss 0.3`, no edge had a limit on dials at any time.

**Cost.** If lossy gateways begin to dial beside links that have long been lossy, chance now causes a short cut more often. These are 100 seeds of the tests' model, with 120 segments a second, for the first minute:

| links lose | runs with a cut, before | after | dials unanswered, after (before: under 0.1%) |
|---|---|---|---|
| 2% | 0 | 0 | 0 |
| 5% | 7 | 13 | 0.2% |
| 8% | 3 | 67 | 1.2% |
| 13% | 15 | 63 | 1.2% |

Beside gateways that have been lossy for over 10 s, the first cut still waits for a rise beyond chance.
