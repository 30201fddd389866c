package uplink

import "time"

// Patience returns how long the writes of the most hurried recent sender may wait for others. Time that a
// door spends on gathering them counts towards that, since the wait is reckoned from the last batch.
func (u *Uplink) Patience() time.Duration { return u.batches.pacing.senders.least }

// Strained says that datagrams are waiting for this edge's processors.
func (u *Uplink) Strained(now time.Duration) { u.strainedUntil = now + leastSpell }
