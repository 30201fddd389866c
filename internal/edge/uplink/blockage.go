package uplink

import "time"

// A path that loses large packets lets each new link through its handshake, and ends it at the first
// large batch or answer. So a path is judged by whether batches are answered, and not by whether it is up.

const (
	// A path is blocked once one batch has gone unanswered on blockedAfter links to the primary.
	blockedAfter = 2
	// unfitFor is how long the replica is then told so, lest it lead again. No batch tests the path to a backup.
	unfitFor = 5 * time.Minute
	// After pardonAfter without a word from a primary, any replica that the edge hears is a better one.
	pardonAfter = 2 * time.Second
)

// A blockage counts the links to one primary that have ended with one batch unanswered.
type blockage struct {
	batch   uint64
	replica int
	links   int
	since   time.Duration // when there were blockedAfter
}

// noteLostLink comes before the uplink forgets a link that has ended.
func (u *Uplink) noteLostLink(index int) {
	if index != u.cluster.primary || u.batches.inFlight == 0 {
		return
	}
	b, r := &u.blockage, &u.cluster.replicas[index]
	if b.batch != u.batches.firstID || b.replica != index {
		*b = blockage{batch: u.batches.firstID, replica: index}
	}
	b.links++
	if b.links == blockedAfter {
		b.since = r.heard
	}
	if b.links >= blockedAfter {
		u.unfitUntil[index] = r.heard + unfitFor
	}
}

// noteAnswer follows the answer to a batch. A path that works again clears all, since the fault may have been the edge's own.
func (u *Uplink) noteAnswer(id uint64) {
	if b := &u.blockage; id == b.batch {
		if u.blocked() {
			clear(u.unfitUntil)
		}
		*b = blockage{}
	}
}

// noteSilence follows each replica's State.
func (u *Uplink) noteSilence(now time.Duration) {
	if now-u.cluster.primaryHeard > pardonAfter {
		clear(u.unfitUntil)
	}
}

// blocked reports whether the oldest batch cannot reach the primary, or its answer cannot come back.
func (u *Uplink) blocked() bool {
	b := &u.blockage
	return b.links >= blockedAfter && u.cluster.primary == b.replica
}

// Unfit reports whether a replica should be sent [wire.TypeUnfit].
func (u *Uplink) Unfit(now time.Duration, replica int) bool { return now < u.unfitUntil[replica] }

// Unanswered returns how long the oldest batch that is ready for the primary has been at this edge, or 0.
func (u *Uplink) Unanswered(now time.Duration) time.Duration {
	if len(u.batches.numbered) == 0 {
		return 0
	}
	return now - u.batches.numbered[0].oldest
}
