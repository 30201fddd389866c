# Another group's lost hosts held an edge back

**Found by** an independent test, by a model, before any release had the [ration](../rationing-replies.md).

**How it showed.** When one group's three hosts dropped off the network, an edge ignored a fifth of the other group's writes for 2 s.

**Cause.** The links to most hosts had stalled, which was taken for a full interface.

**Fix.** While any host's links deliver with no repeat, stalled ones are left out of the count.

**Test.** `TestAnotherGroupsLostHostsHoldNobodyBack`.
