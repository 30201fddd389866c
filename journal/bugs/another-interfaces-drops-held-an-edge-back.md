# Another interface's drops held an edge to 900 replies a second

**Found by** an independent test, by a model, before any release had the [ration](../rationing-replies.md).

**How it showed.** Each host had a second interface, on which another program lost 500 packets a second. The cluster carried 2,700 writes a second of 9,100.

**Cause.** The gauge summed the drops of all interfaces, and compared them with its replies. Each cut made the same drops look heavier.

**Fix.** Only an interface that has had about as many packets as the replies counts. The same run then carried all.

**Test.** `TestAnotherInterfacesDropsHoldNobodyBack`.
