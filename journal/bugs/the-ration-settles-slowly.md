# The ration can take several seconds to settle

**Found by** an independent test, by a model, which ran the simulator's tests of [the ration](../rationing-replies.md) with other seeds.

**How it shows.** Those tests require 0.8 of the capacity in every 3 s, and a p99 of 1 s for bystanders, from a few seconds after the trouble began. They pass with their own seed. With five of eight others, some case carries as little as 0.54, or has a p99 of up to 2.5 s.
None collapses, and interfaces that refuse packets are not affected.

**Cause,** from two traces. While the cluster is slow, `Held` fills the limit. The gauge takes that for use, and probes upwards within a second. Each probe costs the streams a timeout, which keeps the cluster slow.

**Tried.** Letting the limit grow only while most replies are answers. Seven seeds of nine then failed, so it was not kept.

**Fix.** That simulator's streams did not wait in the interface's queue, and the gauge had no [sign of delay](../rationing-replies.md#a-sign-of-delay). With both, a probe upwards is turned back before a stream loses a segment.

**Test.** `TestTheRationSettlesSoonAfterAFailoverWhateverTheSeed`. With the streams in the queue and the sign left out, 9 of 18 runs missed the bounds.
