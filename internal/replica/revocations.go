package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	// revocationsAtOnce is the most that go to a link without pacing.
	revocationsAtOnce = 4096
	// revocationsPerTick are shared by the links that lack more than that.
	revocationsPerTick = 8192
)

// A RevocationFeed answers which certificates are revoked, and keeps every edge told of that.
type RevocationFeed struct {
	log        *applied
	broker     *broker.Broker
	edges      *edges
	date, wall func() time.Time
	recalled   []wire.Revocation // see Recall
}

// Revocations returns the node's feed. Any goroutine may call it.
func (n *Node) Revocations() *RevocationFeed { return &n.revoked }

func (f *RevocationFeed) any() bool { return len(f.log.revocations)+len(f.recalled) > 0 }

// send sends an edge up to limit of the revocations that it lacks, and
// reports whether it now has them all.
func (f *RevocationFeed) send(e *Edge, limit int) bool {
	recalled, applied := f.recalled[e.recalled:], f.log.revocations.After(e.revocations)
	lacking := len(recalled) + len(applied)
	if lacking == 0 || !e.pinged {
		return lacking == 0
	}
	m, now := wire.Revoked{List: make([]wire.Revocation, min(limit, lacking))}, f.date()
	copied := copy(m.List, recalled)
	e.recalled += copied
	for i, v := range applied[:len(m.List)-copied] {
		m.List[copied+i], e.revocations = wire.Revocation{Key: v.Key, IssuedBefore: v.InForce(now)}, v.Commit
	}
	e.send(m.Append(make([]byte, 0, wire.HeaderSize+24*len(m.List))))
	return len(m.List) == lacking
}

// informed sends an edge the revocations that it lacks, if they are few, and
// reports whether it has them all. A State says that it does.
func (f *RevocationFeed) informed(e *Edge) bool {
	e.behind = len(f.log.revocations.After(e.revocations))+len(f.recalled)-e.recalled > revocationsAtOnce
	return !e.behind && f.send(e, revocationsAtOnce)
}

// tick gives each tick's share to the links that lack many revocations.
func (f *RevocationFeed) tick() {
	var behind []*Edge
	for _, e := range f.edges.list {
		if e.behind && e.pinged {
			behind = append(behind, e)
		}
	}
	for _, e := range behind {
		f.send(e, 1+revocationsPerTick/len(behind))
	}
}

// Recall takes revocations that the host knows to be in force, and that the applied log
// may lack. Edges are sent them like any others.
func (f *RevocationFeed) Recall(list []wire.Revocation) { f.recalled = append(f.recalled, list...) }

// Recalled returns those that SiftRecalled has left. Any goroutine may read the result.
func (f *RevocationFeed) Recalled() []wire.Revocation { return slices.Clip(f.recalled) }

// SiftRecalled replaces the first count of them by those that the applied log still lacks.
func (f *RevocationFeed) SiftRecalled(count int, lacking []wire.Revocation) {
	f.recalled = slices.Concat(lacking, f.recalled[count:])
	for _, e := range f.edges.list {
		e.recalled = 0
	}
}

// Applied returns those that the node has applied.
func (f *RevocationFeed) Applied() broker.Revocations { return f.log.revocations }

// RevokedBefore returns the time before which a name's certificates are revoked, as far as
// the node has applied the log. Any goroutine may call it.
func (f *RevocationFeed) RevokedBefore(key wire.Key) uint64 {
	return f.broker.RevokedBefore(key, f.wall())
}

// Covers is RevokedBefore for one certificate.
func (f *RevocationFeed) Covers(name string, issued uint64) bool {
	return issued < f.RevokedBefore(wire.KeyOf(name))
}

// Last returns a number that changes with each revocation applied.
func (f *RevocationFeed) Last() wire.Commit {
	if list := f.log.revocations; len(list) > 0 {
		return list[len(list)-1].Commit
	}
	return 0
}

// Tickets returns what the applied log says of the ticket keys. Covers never lags behind it.
func (f *RevocationFeed) Tickets() broker.Tickets { return f.log.tickets }
