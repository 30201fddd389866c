package consumer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// offerEvery is how often a commit that a full disk has declined is offered again.
const offerEvery = time.Second

// kept is the highest commit for one group, which the consumer keeps until the group has stored it.
// So neither a group that has stopped nor a full disk holds up the reading.
type kept struct {
	wanted, stored wire.Place // for the named position
	storing        wire.Place // by commit
	cluster        *[16]byte  // of wanted
	commit         *Operation // under way
	commitAt       time.Duration
	refusal        error // of the last
	// yieldsUntil is as far after the end of the last commit as that took: see Merge.yields.
	yieldsUntil time.Duration

	declined bool // by a full disk: wanted is offered again after offerEvery
	awaited  bool // somebody waits until wanted is stored, so it is not optional
}

// Commit has the named position raised in each group. Each has one operation
// under way at most, so a group that has stopped gathers no queue.
// A number that has yet to be stored gives way only to a higher one, or to another cluster's. A cursor from before
// a split counts for both sides. It returns an error, and does nothing, if the cursor does not fit the known groups.
func (m *Merge) Commit(cluster *[16]byte, through []wire.Place) error {
	if cluster != nil && m.left.has(cluster) {
		return nil // the consumer has gone back to its named positions since, and reads those records again
	}
	fitted, err := cursor.Cursor{Cluster: cluster, Groups: through}.Fit(m.progress.Known())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrOtherCluster, err)
	}
	for group, p := range m.parts {
		if place := fitted.Groups[group]; place.After > p.wanted.After || p.wanted == p.stored || p.refusal != nil || p.wantsOtherThan(cluster) {
			p.wanted, p.cluster, p.refusal, p.declined = place, cluster, nil, false
		}
	}
	return nil
}

// wantsOtherThan reports whether the wanted place is known to be of another cluster.
func (k *kept) wantsOtherThan(cluster *[16]byte) bool {
	return k.cluster != nil && cluster != nil && *k.cluster != *cluster
}

// Keep is Commit for the advance of a consumer of one group, after that has been Deferred.
func (m *Merge) Keep(now time.Duration, op *Operation) {
	_ = m.Commit(cmp.Or(op.Cluster, m.parts[0].tracks[0].config.Cluster), []wire.Place{op.place()}) // it fits whatever has split since
	if p := m.parts[0]; p.commit == nil {
		p.declined, p.commitAt = true, now
	}
}

// Flush has the last Commit stored even on a full disk, as far as the cluster has room for it.
func (m *Merge) Flush() {
	for _, p := range m.parts {
		p.awaited, p.declined = p.wanted != p.stored, false
	}
}

// Declined reports whether a full disk has declined a commit that is still to be stored.
func (m *Merge) Declined() bool {
	for _, p := range m.parts {
		if p.wanted != p.stored && p.refusal == nil && p.declined {
			return true
		}
	}
	return false
}

// store notes the outcome of the part's commit, and reports whether it has begun another.
func (p *part) store(now time.Duration) bool {
	if op := p.commit; op != nil && op.Done {
		p.commit, p.refusal, p.declined = nil, op.Err, op.Deferred && !p.awaited && p.wanted == p.storing
		p.yieldsUntil = now + min(now-p.commitAt, stoppedAfter)
		if op.Err == nil && !op.Deferred {
			p.stored = p.storing
		}
		if p.wantsOtherThan(op.Cluster) {
			p.refusal = nil // it was of an earlier cursor
		}
	}
	p.awaited = p.awaited && p.wanted != p.stored
	if p.commit != nil || p.refusal != nil || p.wanted == p.stored || p.declined && now < p.commitAt+offerEvery {
		return false
	}
	p.commit, p.storing, p.commitAt = &Operation{Op: wire.PositionAdvance, Cluster: p.cluster, Optional: !p.awaited}, p.wanted, now
	p.commit.SetPlace(p.wanted)
	p.Operate(p.commit)
	return true
}

// yields reports whether a group lets another's batch go first. An owner that commits each batch waits for that batch's group.
// If groups only took turns, one with slow commits would let each of the others pass one batch in that time.
func (m *Merge) yields(now time.Duration, p *part) bool {
	return now < p.yieldsUntil && slices.ContainsFunc(m.parts, func(other *part) bool {
		first := other.tracks[0]
		return other.yieldsUntil < p.yieldsUntil && len(first.batches) > 0 && !first.suspects && len(other.open) == 0
	})
}

// deadline returns when store, or a caller of Committed, must next look.
func (k *kept) deadline(now time.Duration) time.Duration {
	switch {
	case k.commit != nil && k.commitAt+stoppedAfter > now:
		return k.commitAt + stoppedAfter
	case k.commit == nil && k.declined && k.refusal == nil && k.wanted != k.stored:
		return k.commitAt + offerEvery
	}
	return Never
}

// Committed reports whether the last Commit has finished in every group. Unless everywhere is set,
// it leaves out any group that has declined it, or has kept it waiting for too long.
func (m *Merge) Committed(now time.Duration, everywhere bool) (done bool, err error) {
	done = true
	for group, p := range m.parts {
		if p.refusal != nil {
			return true, m.inGroup(group, p.refusal)
		}
		excused := p.declined || p.commit != nil && now >= p.commitAt+stoppedAfter
		done = done && (p.wanted == p.stored || !everywhere && excused)
	}
	return done, m.err
}
