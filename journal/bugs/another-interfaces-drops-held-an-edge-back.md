# Another interface's drops held an edge to 900 replies a second

**Found by** an independent test, by a model, before any release had the [ration](../rationing-replies.md).

**How it showed.** Each host had a second interface, on which another program lost 500 packets a second. The cluster carried 2,700 writes a second of 9,100.

**Cause.** The gauge summed the drops of all interfaces, and compared them with its replies. Each cut made the same drops look heavier.

**Fix.** Only an interface that has had about as many packets as the replies counts. The same run then carried all.

**Test.** `TestAnotherInterfacesDropsHoldNobodyBack`.

## That only moved the threshold

A second independent test gave the other interface 3,000 packets a second, and the edges fell to 900 replies again.

**Fix.** An interface whose packets do not fall when the replies are cut is not theirs. The limit then ends, and that interface is ignored until it has dropped nothing for a minute. That holds only while the links to the replicas are sound, since a storm of dials could hide the fall.

**Not chosen.** Counting only the interface on which requests arrive. A bond, a bridge or a VLAN drops at another.

The test now tries five kinds of neighbour at three rates, and then fills the edge's own interface beside each.
