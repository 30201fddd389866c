package vsr

import "time"

// A replica's new machine counts as an empty disk until a quorum of the others has admitted it. If one of those failed
// meanwhile, too few disks would be whole. So the primary first fences the old machine, although that works.
// The fence shows that the others commit without it, and its excuse lets them start without the new machine.

// dismissalLife is how long a dismissal lasts, unless it is repeated.
const dismissalLife = 2 * time.Second

// Dismiss has a primary fence a backup as soon as a quorum of the others works, and admit no run of it for a while.
// It reports whether the next entry excuses that backup, or the cluster's format has no fences.
func (r *Replica) Dismiss(i int) (ready bool) {
	if !r.enter() || r.mode != leading {
		return false
	}
	r.primary.dismissedUntil[i] = r.now + dismissalLife
	r.watchFences()
	r.proceed()
	return r.mode == leading && (r.primary.excused.Has(i) || !r.log.head().allowsFences())
}

// EndDismissal lets the replica's next run be admitted.
func (r *Replica) EndDismissal(i int) { r.primary.dismissedUntil[i] = 0 }

func (p *primary) dismissed(now time.Duration) Set {
	return setOf(MaxReplicas, func(i int) bool { return now < p.dismissedUntil[i] })
}
