# A surge of dials stopped all writes

**Found by** an independent test, by a model. It is the part of [the collapse](an-overload-stopped-all-writes.md) that the [ration](../rationing-replies.md) had left.

**How it showed.** Gateways without tickets dialled at 1,200 a second for 8 s, at hosts whose interfaces passed 3,000 packets a second. Steady gateways then got no write through for 28 to 45 s, and the primary changed up to nine times.

**Cause.** Only processor time limited handshakes. Their packets, and the kernel's repeats of those, filled the interfaces. The servers' streams stalled, edges dismissed their clients, and those dialled again. The gauge counted only datagrams.

**Fix.** A second gauge takes each dial for eight packets, and goes by the same signs. All ports leave the dials beyond its limit unanswered. The same run then had no gap of over 1 s.

**That was not enough** in `bench/overload --fleet dial`, whose gaps stayed at 38 to 40 s. Its gateways share addresses with a priority credential, as those behind a carrier's NAT do, and such addresses were always answered. An address that makes 40 dials a second now loses that favour for a minute. The longest gap was then 0.8 s, in one run on a busy machine.

**Not chosen.** One gauge for both. The pacer would have to know what the dials take, and a change in either would be blamed on both.

**Tests.** `TestDialsAreKeptWithinWhatTheInterfaceCarries`, `TestALimitOnDialsThinsEveryListener` and `TestTheLatestAddressesAreSparedUnlessAFleetIsBehindThem`.

**Cost.** In such a surge the hosts stored about 450 newcomers' writes a second, where the test saw a backlog drain at 900 or more. Steady gateways had a p99 of 5 s.

**That fix had a fault of its own,** which a second independent test found. With 2% loss between an edge and the replicas, the edge left up to 90% of 150 dials a second unanswered, since it took the links' repeats for a full interface.
Counting only stalls mended that, but a surge with a silent loss then left a gap of 11 s. So repeats count for 10 s after the handshakes have repeated 8% of their segments too. The test is `TestLossyPathsLeaveNoDialUnanswered`.

Further runs then had gaps of 3 to 31 s, with either kind of loss. By the code, few dials are accepted in a heavy loss, so the edge took that for room, and answered more. A heavy loss now halves the share that is answered, whatever the count. Four runs on a busy machine had longest gaps of 1.3 to 3.3 s, and steady gateways a p99 of 5 to 27 s. One, with a silent loss, ended with writes pending. The test of that last change is `TestAHeavyLossThinsDialsHoweverFewAreAccepted`.

## A silent loss still stopped all writes

Three later runs with `--limit silent` had gaps of 6, 13 and 50 s. In one that was traced, an edge sent 5,000 packets a second into an interface of 3,000, while its limit stayed near 200 dials a second.
The open connections filled the interface. The gauge cut no lower than the rate of dials that had once been carried, and the links said ever less, since they backed off and then ended. The handshakes were repeating 35 to 50% of their segments all along.

**Fix.** If handshakes repeat a fifth of their segments, and the links suffer too or have ended under a limit, that is a heavy loss of known size. The gauge of dials also takes the sign of delay, which can lower a limit that losses have set.

The machine was very busy, and the load ran 9 to 19 s late, so these runs show only large differences. Every audit passed.

| interface | rule | longest gap, s | steady gateways' p99, s |
|---|---|---|---|
| silent | before | 50, 6.1, 13 | never, 29, 23 |
| | handshakes' repeats | 0.7, 0.5, 0.9 | 6.6, 2.7, 6.6 |
| driver | before | 0.8 | 25 |
| | handshakes' repeats | 0.6, 1.3 | 4.7, 9.3 |
| | and delay | 0.2, 0.4 | 0.8, 1.0 |

The silent interface has no queue, and delay did not help there: two of its three runs "before" had that sign.

**Tests.** `TestDialsAreCutForAsLongAsHandshakesShowAHeavyLoss`, `TestGatewaysOwnLossyPathsLeaveNoDialUnanswered` and `TestDialsKeepALongQueueShort`.

**Cost.** The handshakes' sign comes late, so the share falls too far, and few dials are answered for about 3 s after each heavy loss. This fix also [thinned lossy fleets beside slightly lossy links](lossy-gateways-and-links-thinned-dials.md).

**What remains.** With a silent loss, steady gateways still wait for seconds. Nothing limits the packets of connections that are already open.
