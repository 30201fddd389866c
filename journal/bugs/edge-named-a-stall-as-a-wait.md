# Just after an outage, an edge told a gateway to wait for 12 s

- **Found by:** the simulator, with seed 840085690 at `b6fcc97d`, alone among about 85,000.
- **How it showed:** After an outage of 6 s, a gateway was told `retry_later` with 11.8 s, though the queue cleared within a second. Its request kept its place, but the answer was a refusal for want of a slot. The client kept the longer time, and wrote nothing for over 10 s. A lost answer would have cost as much.
- **Cause:** The [named wait](../naming-the-wait.md) is the age of the queue's next commands, unless the last trip shows that the queue is short. An outage inflates both. The edge named nothing during a stall, but did so as soon as one command had moved.
- **Fix:** The wait is also at most the time since the queue last stood still for a second. That helps clients of every version.
- **Not changed:** A client that is pausing still ignores a later, shorter time. Replies can be reordered, so taking the shorter one could bring more repeats in an overload.
- **Tests:** `TestAStallThatHasEndedIsNotNamedAsAWait`, in which the edge named 12.7 s before the fix, and a planted bug. The seed passes.
