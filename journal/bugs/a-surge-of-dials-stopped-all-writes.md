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
