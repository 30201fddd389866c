package vsr

import (
	"cmp"
	"slices"
	"time"
)

const (
	// stripeFor is how long the primary keeps to one copy after the log was last crowded.
	// Going back to two whenever the queue had drained would fill it again.
	stripeFor = 500 * time.Millisecond
	// thinQueue is how much longer than the quickest an entry takes, to count as queueing.
	thinQueue = 8 * time.Millisecond
	// thinSpan is how long they must mostly do so.
	thinSpan = 100 * time.Millisecond
	// A backup through which an entry comes late keeps blameShare of its turns, but at
	// least leastShare of a full share, and has them back within about forgiveAfter.
	blameShare   = 0.7
	leastShare   = 0.02
	forgiveAfter = 3 * time.Second
)

// An average follows a quantity, and forgets its past within about a span of time.
type average float64

func (a *average) add(value float64, elapsed, span time.Duration) {
	*a += (average(value) - *a) * average(elapsed) / average(elapsed+span)
}

// stripes is how the primary shares out the passing on of entries.
type stripes struct {
	until time.Duration
	// See thinNetwork. Once it is thin, it stays so for as long as writes wait.
	queueing average
	judged   time.Duration
	thin     bool

	blame [MaxReplicas]average // 0 gives a full share, and 1 none
	ahead [MaxReplicas]float64 // bytes that it has had beyond its share
}

// next returns the backup whose turn it is to pass on so many bytes.
func (s *stripes) next(prompt []int, bytes int) int {
	via := slices.MinFunc(prompt, func(a, b int) int { return cmp.Compare(s.ahead[a], s.ahead[b]) })
	least := s.ahead[via]
	for i := range s.ahead {
		s.ahead[i] = max(0, s.ahead[i]-least)
	}
	s.ahead[via] = float64(bytes) / max(leastShare, float64(1-s.blame[via]))
	return via
}

func (s *stripes) forgive(elapsed time.Duration) {
	for i := range s.blame {
		s.blame[i].add(0, elapsed, forgiveAfter)
	}
}

// spread sends a new entry on its way to the backups. The primary's network
// would be full long before its disk or its processor if it sent every copy.
func (r *Replica) spread(s *slot) {
	half := r.cfg.Replicas / 2
	thin := r.thinNetwork()
	if thin || r.log.bytesAfter(r.commit) > r.cfg.StripeBytes {
		r.primary.stripes.until = r.now + stripeFor
	}
	striping := r.now < r.primary.stripes.until
	order, prompt := r.audience(striping)
	send := func(to int, onward ...int) {
		m := &Prepare{View: r.meta.View, Commit: r.commit, Entries: []Entry{s.Entry}}
		for _, i := range onward {
			if i != to {
				m.Relay |= 1 << i
			}
		}
		r.host.Send(to, m)
	}
	switch {
	case s.Kind == KindRoster:
		r.broadcast(&Prepare{View: r.meta.View, Commit: r.commit, Entries: []Entry{s.Entry}})
	case prompt < half || s.Size() < r.cfg.RelayBytes && !thin:
		for _, i := range order {
			send(i)
		}
	case striping:
		// Two copies are too many. Each backup in turn passes one entry to the rest,
		// which uses every link. They ask the primary for one that comes late.
		s.striped, s.via = true, r.primary.stripes.next(order[:prompt], s.Size())
		send(s.via, order...)
	default:
		// A quorum hears from the primary itself, and passes it to the others.
		for k, via := range order[:half] {
			send(via, order[min(half+k, len(order)):min(half+k+1, len(order))]...)
		}
	}
}

// thinNetwork reports that writes wait to reach the primary while its entries queue on their way
// to the backups. The pipeline is then kept too short to hold StripeBytes, or large entries.
func (r *Replica) thinNetwork() bool {
	s, backlog := &r.primary.stripes, r.health.WritesQueue()
	queueing := 0.0
	if backlog && r.InFlight() > 1 && r.now-r.log.at(r.commit+1).proposed > r.primary.quickest+thinQueue && r.entriesAwaited() {
		queueing = 1
	}
	s.queueing.add(queueing, min(r.now-s.judged, thinQueue), thinSpan)
	s.judged, s.thin = r.now, backlog && (s.thin || s.queueing > 0.5)
	return s.thin
}

// audience lists the backups that can use a new entry, in turn. First come the prompt
// ones, so many, which may be relied on to pass it on.
//
// A backup that trails keeps its stripes while it is heard. Without them it would get
// more through each of the others, over the very links that made it trail.
func (r *Replica) audience(striping bool) (order []int, prompt int) {
	p, n := &r.primary, r.cfg.Replicas
	quick, slow := p.order[:0], p.slow[:0]
	for step := 1; step < n; step++ {
		i := (r.cfg.Index + step) % n
		switch peer := &r.peers[i]; {
		case !r.live(i) || peer.Far && peer.View == r.meta.View:
		case !r.health.Sound(i),
			r.ackOverdue(i) && (!striping || r.now-peer.heard > 2*r.cfg.Heartbeat):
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

// blameFor gives fewer turns to the backup that should have passed on an entry, once a
// second backup asks for it. The first may only be slow itself.
func (r *Replica) blameFor(op Op) {
	if op <= r.commit || !r.log.holds(op) {
		return
	}
	s := r.log.at(op)
	if s.asked++; s.striped && s.asked == r.cfg.Replicas/2 {
		blame := &r.primary.stripes.blame[s.via]
		*blame = 1 - (1-*blame)*blameShare
		r.counts.Detours++
	}
}

// relay passes on what the primary has asked this backup to.
func (r *Replica) relay(m *Prepare) {
	for i := range r.cfg.Replicas {
		if m.Relay&(1<<i) != 0 && i != r.cfg.Index {
			r.host.Send(i, &Prepare{View: m.View, Commit: m.Commit, Entries: m.Entries})
		}
	}
}
