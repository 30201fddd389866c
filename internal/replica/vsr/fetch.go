package vsr

import "time"

// maxServing bounds the disk reads that one peer may have waiting here. A
// request beyond it is dropped, and the peer asks again.
const maxServing = 3

// A request is a question that goes to one peer at a time. Having only one
// outstanding paces the transfer.
type request struct {
	to      int
	waiting bool
	sent    time.Duration
	until   time.Duration // of the wait for an answer, or of the pause before the next try
}

// spare returns the backup that commits wait for least: the last that spread
// lists, which relays to nobody. Requests start there and go backwards, so they
// come to the primary's quorum late and to the primary last.
func (r *Replica) spare() int { return r.before(r.cfg.primaryOf(r.meta.View), 1) }

func (r *Replica) before(i, steps int) int { return (i + r.cfg.Replicas - steps) % r.cfg.Replicas }

// ask sends m, unless an answer is still due, to the last peer asked or the
// next live one that suits.
func (r *Replica) ask(q *request, m Message, suits func(int, *peer) bool) {
	if q.waiting && (r.now >= q.until || !r.live(q.to)) {
		r.askElsewhere(q, 0)
	}
	if r.now < q.until {
		return
	}
	for step := range r.cfg.Replicas {
		if i := r.before(q.to, step); r.live(i) && suits(i, &r.peers[i]) {
			*q = request{to: i, waiting: true, sent: r.now, until: r.now + 3*r.timeout()}
			r.host.Send(i, m)
			return
		}
	}
}

func (r *Replica) askElsewhere(q *request, pause time.Duration) {
	*q = request{to: r.before(q.to, 1), until: r.now + pause}
}

func (q *request) answered() { q.waiting, q.until = false, 0 }

// catchUp fetches the entries that a backup has missed: from another backup
// while one has them, which spares the primary.
func (r *Replica) catchUp() {
	b := &r.backup
	if r.mode != following {
		return
	}
	for len(b.early) > 0 && r.accept(b.early[0]) {
		b.dropEarly()
	}
	if r.learnCommit(0); !b.behind {
		return
	}
	primary := r.cfg.primaryOf(r.meta.View)
	if b.match >= b.head {
		b.behind, b.probe, b.fetch = false, 0, request{to: r.spare()}
		return
	}
	if r.transfer.active || r.backlogged() {
		return
	}
	if r.log.head().Op == 0 && r.peers[primary].Checkpoint > 0 {
		r.startTransfer(r.spare(), 2*r.cfg.Heartbeat) // it has just started, and has yet to hear from every peer
		return
	}
	from := max(b.match+1, b.probe)
	r.ask(&b.fetch, &Fetch{From: from}, func(i int, p *peer) bool {
		return i == primary || p.Member && p.View == r.meta.View && p.Commit >= from
	})
}

// onFetched takes entries only from a replica in this view. What a later view
// committed need not be in this primary's log, and must not be acknowledged to it.
func (r *Replica) onFetched(from int, m *Fetched) {
	b := &r.backup
	if r.mode != following || m.View != r.meta.View {
		return
	}
	expected := m.From == max(b.match+1, b.probe)
	for _, e := range m.Entries {
		if !r.accept(e) {
			break
		}
	}
	r.learnCommit(m.Commit)
	switch p := &r.peers[from]; {
	case !expected:
		if b.fetch.waiting && from == b.fetch.to && m.From <= b.match {
			b.fetch.answered()
		}
	case b.match >= m.From:
		r.counts.CatchUps++
		b.probe = 0
		if b.fetch.answered(); from == r.cfg.primaryOf(r.meta.View) {
			b.fetch.to = r.spare() // a backup may have the next ones by now
		}
	case len(m.Entries) == 0 && m.From < p.Keep && m.From <= p.Checkpoint:
		b.probe = 0
		b.fetch.answered()
		r.startTransfer(from, 0)
	default:
		// This replica may hold the only good copy of what the source lacks.
		// The entry after it would prove that copy.
		if b.probe = 0; len(m.Entries) == 0 && m.From <= r.log.head().Op {
			b.probe = m.From + 1
		}
		r.askElsewhere(&b.fetch, r.cfg.Heartbeat)
	}
}

// onFetch serves repairs in any state, so that replicas can mend each other
// before a cold start. Only a member helps a backup catch up: until then its
// checkpoint may hold what a later view than its own committed.
func (r *Replica) onFetch(from int, m *Fetch) {
	if !m.Repair && !r.member() {
		return
	}
	reply := func(entries []Entry) {
		r.host.Send(from, &Fetched{View: r.meta.View, Commit: r.commit, From: m.From, Repair: m.Repair, Entries: entries})
	}
	through := r.commit
	if m.Repair {
		through = min(through, m.Through)
	} else if r.mode == leading {
		through = r.log.head().Op
	}
	switch {
	case m.From == 0 || m.From > through:
		reply(nil)
	case r.log.holds(m.From):
		reply(r.log.entries(m.From, through, int64(r.cfg.ChunkBytes)))
	case m.From > r.writer.synced:
		reply(nil) // the disk may still hold entries that a received checkpoint replaces
	default:
		// The view may change during the read, so it takes only what is committed.
		var entries []Entry
		through = min(through, r.commit, r.writer.synced)
		r.serve(from, func() (err error) {
			entries, err = r.read(m.From, through)
			return err
		}, func() { reply(entries) })
	}
}

// serve reads the disk for a peer, and replies whether or not it found anything.
func (r *Replica) serve(to int, read func() error, reply func()) {
	p := &r.peers[to]
	if p.serving >= maxServing {
		return
	}
	p.serving++
	done := func() {
		p.serving--
		reply()
	}
	r.run(LaneRead, "read for a peer", read, done, done)
}

// read returns a chunk of entries from the disk, none of them after through.
// It runs on a lane.
func (r *Replica) read(from, through Op) ([]Entry, error) {
	entries, err := r.disk.Read(from, r.cfg.ChunkBytes)
	return entries[:min(Op(len(entries)), through-from+1)], err
}
