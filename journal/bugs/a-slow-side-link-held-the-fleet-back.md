# A slow link for thirty meters held the whole fleet back

**Found by** an independent test, by a model, before any release had the [ration](../rationing-replies.md).

**How it showed.** Each edge had a second interface of 128 kbit/s, with 30 meters behind it. While another program filled that link, 12,000 gateways on the idle main interface got 400 writes a second through, of 6,000.

**Cause.** A refused reply went back to the head of the queue, and was refused again each millisecond. It blocked all others, and each refusal counted as a full interface.

**Fix.** When the kernel refuses a reply, the edge offers the newest one instead. If two pass it, and it is refused again between them, it is dropped and counts for nothing. The same run then carried all.

**Not chosen.** Looking the route up, which misses a class of a shaper on the same interface. Offering the whole batch: a full interface frees some room during 64 calls, so the first in line would be dropped for no reason.

**Test.** `TestOnlyAFullInterfaceHoldsUpOtherReplies`.

**Cost.** One more call for each refusal. At a full interface a reply may pass others by chance, and rarely one is dropped, which its gateway repeats.
