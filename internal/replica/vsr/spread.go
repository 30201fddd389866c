package vsr

import "slices"

// An entry below smallEntry bytes goes straight to every backup if no other is in flight.
const smallEntry = 16 << 10

// spreading is a primary's state for sending entries to the backups.
type spreading struct {
	key    [2]uint64 // of its proofs; drawn when first needed
	copied []Copied  // scratch space
}

// spread sends a new entry on its way to the backups. The primary's network would be full
// long before its disk or its processor if it sent each of them every byte.
//
// Usually a backup has copies of most of the entry from the edges, and gets a small outline.
// One that lacks most of it gets it whole from another backup. But a quorum always hears
// from the primary itself, so that no commit waits for that second hop.
func (r *Replica) spread(s *slot) {
	if s.Kind == KindRoster {
		r.broadcast(&Prepare{View: r.meta.View, Commit: r.commit, Entries: []Entry{s.Entry}})
		return
	}
	copied, proof := r.listCopied(s)
	order, prompt := r.audience()
	alone := r.InFlight() == 1 && s.Size() < smallEntry
	cheap := func(i int) bool { return alone || uncopied(&s.Entry, copied, i) <= HeaderSize+int(s.Length)/2 }

	var room [MaxReplicas]int
	relays := room[:0]
	for _, i := range order[:prompt] {
		if cheap(i) {
			relays = append(relays, i)
		}
	}
	quorum := r.cfg.quorum() - 1
	for _, i := range order[:prompt] {
		if len(relays) < quorum && !cheap(i) {
			relays = append(relays, i)
		}
	}
	var onward [MaxReplicas]uint64 // by relay: those to which it passes the entry
	var relayed uint64
	turn := 0
	for _, i := range order {
		if len(relays) >= quorum && !cheap(i) && !slices.Contains(relays, i) {
			onward[relays[turn%len(relays)]] |= 1 << i
			relayed, turn = relayed|1<<i, turn+1
			r.counts.Detours++
		}
	}
	for _, i := range order {
		switch {
		case relayed&(1<<i) != 0:
		case uncopied(&s.Entry, copied, i) == s.Size():
			r.host.Send(i, &Prepare{View: r.meta.View, Commit: r.commit, Relay: onward[i], Entries: []Entry{s.Entry}})
		default:
			m := r.outline(&s.Entry, copied, i, proof)
			m.Relay = onward[i]
			r.host.Send(i, m)
		}
	}
}

// listCopied returns the parts of an entry that outlines may leave out, and the proof that those need.
func (r *Replica) listCopied(s *slot) ([]Copied, Proof) {
	p := &r.primary.spreading
	lister, ok := s.tag.(CopyLister)
	if !ok {
		return nil, Proof{}
	}
	p.copied = lister.AppendCopied(p.copied[:0])
	if len(p.copied) == 0 {
		return nil, Proof{}
	}
	if p.key == [2]uint64{} {
		p.key = [2]uint64{r.host.Random(), r.host.Random()}
	}
	proof, ok := r.prover.prove(p.key, s.Bytes)
	if !ok {
		return nil, Proof{}
	}
	return p.copied, proof
}

// audience lists the backups that can use a new entry, in turn. First come the prompt
// ones, so many, which may be relied on to pass it on.
func (r *Replica) audience() (order []int, prompt int) {
	p, n := &r.primary, r.cfg.Replicas
	quick, slow := p.order[:0], p.slow[:0]
	for step := 1; step < n; step++ {
		i := (r.cfg.Index + step) % n
		switch peer := &r.peers[i]; {
		case !r.live(i) || peer.Far && peer.View == r.meta.View:
		case !r.health.Sound(i) || r.ackOverdue(i):
			slow = append(slow, i)
		default:
			quick = append(quick, i)
		}
	}
	return append(quick, slow...), len(quick)
}

// ackOverdue reports whether a backup has yet to acknowledge an entry that a quorum did two beats ago.
func (r *Replica) ackOverdue(i int) bool {
	next := max(r.primary.acked[i]+1, r.primary.opening)
	return next <= r.commit && (!r.log.holds(next) || r.now-r.log.at(next).proposed > r.primary.transit+2*r.cfg.Heartbeat)
}

// relay passes on what the primary has asked this backup to.
func (r *Replica) relay(m *Prepare) {
	for i := range r.cfg.Replicas {
		if m.Relay&(1<<i) != 0 && i != r.cfg.Index {
			r.host.Send(i, &Prepare{View: m.View, Commit: m.Commit, Entries: m.Entries})
		}
	}
}
