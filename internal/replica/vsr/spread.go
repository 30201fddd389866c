package vsr

import "time"

// A backup through which an entry came late passes nothing on for firstRest, and for
// twice as long each time that this soon happens again, up to longestRest.
const (
	firstRest   = 50 * time.Millisecond
	longestRest = 3200 * time.Millisecond
)

// detours is what the primary knows of the backups that were slow to pass entries on.
// Only one rests at a time: if several are slow, the cause is the load or the primary.
type detours struct {
	resting int
	until   [MaxReplicas]time.Duration
	length  [MaxReplicas]time.Duration
}

// turn returns how many places after the primary a replica comes. The first backups
// hear from the primary itself and make its quorum, and the last pass nothing on.
func (r *Replica) turn(i int) int {
	return (i + r.cfg.Replicas - r.cfg.primaryOf(r.meta.View)) % r.cfg.Replicas
}

// spread sends a new entry on its way to the backups. The primary's network
// would be full long before its disk or its processor if it sent every copy.
func (r *Replica) spread(s *slot) {
	half := r.cfg.Replicas / 2
	order, prompt := r.audience()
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
	case s.Size() < r.cfg.RelayBytes || prompt < half:
		for _, i := range order {
			send(i)
		}
	case r.log.bytesAfter(r.commit) > r.cfg.StripeBytes:
		// Two copies are too many. Each backup in turn passes one entry to the rest,
		// which uses every link. They ask the primary for one that comes late.
		s.striped, s.via = true, order[int(s.Op)%prompt]
		send(s.via, order...)
	default:
		// A quorum hears from the primary itself, and passes it to the others.
		for k, via := range order[:half] {
			send(via, order[min(half+k, len(order)):min(half+k+1, len(order))]...)
		}
	}
}

// audience lists the backups that can use a new entry, in turn. First come the prompt
// ones, so many, which may be relied on to pass it on.
func (r *Replica) audience() (order []int, prompt int) {
	p, n := &r.primary, r.cfg.Replicas
	quick, slow := p.order[:0], p.slow[:0]
	resting := -1
	for step := 1; step < n; step++ {
		i := (r.cfg.Index + step) % n
		switch peer := &r.peers[i]; {
		case !r.live(i) || peer.Far && peer.View == r.meta.View:
		case !peer.Member || r.lag(p.acked[i]) > 2*r.cfg.Heartbeat:
			slow = append(slow, i)
		case i == p.detours.resting && r.now < p.detours.until[i]:
			resting = i
		default:
			quick = append(quick, i)
		}
	}
	if prompt = len(quick); resting >= 0 {
		quick = append(quick, resting)
		prompt = max(prompt, min(len(quick), n/2))
	}
	return append(quick, slow...), prompt
}

// blameFor rests the backup that should have passed on an entry for which another asks.
func (r *Replica) blameFor(op Op, asker int) {
	d := &r.primary.detours
	if op <= r.commit || !r.log.holds(op) || r.now < d.until[d.resting] {
		return
	}
	if s := r.log.at(op); s.striped && s.via != asker {
		if r.now > d.until[s.via]+firstRest {
			d.length[s.via] = 0
		}
		d.length[s.via] = min(max(2*d.length[s.via], firstRest), longestRest)
		d.resting, d.until[s.via] = s.via, r.now+d.length[s.via]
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
