package uplink

import "time"

// Patience returns how long the writes of the most hurried recent sender may wait at this edge. Time that a
// door spends on gathering them counts towards that, since the wait is reckoned from the last batch.
func (u *Uplink) Patience() time.Duration { return min(u.batches.pacing.senders.least, maxGather) }

// Strained says that datagrams are waiting for this edge's processors.
func (u *Uplink) Strained(now time.Duration) { u.strainedUntil = now + leastSpell }
