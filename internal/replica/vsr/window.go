package vsr

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
)

// Streams is how many requests of one window wait at one peer. A host does well to
// give a channel as many connections, since one seldom fills a machine's network.
const Streams = 4

// firstPiece is the bytes that a window first asks for, unless one entry is larger.
const firstPiece = 4 << 10

// A window fetches a span in pieces, several at a time and from several peers, and
// stashes them until their turn. Catching up, repair and checkpoint transfer each have one.
//
// It starts with the least loaded peer, and uses others only if that one keeps it
// waiting. It sizes its pieces so that they queue for less than half a timeout: on a
// slow link more would hold up the beats, and be taken for lost and asked for again.
// Where a piece cannot be made that small, since it is one entry, it asks for fewer.
type window[T any] struct {
	stash[T]
	asked []piece // by from

	pieceBytes int
	quickest   time.Duration // of all answers
	wide       bool          // the first source was not enough

	failed     [MaxReplicas]bool // lacked a piece, or did not answer
	lastFailed time.Duration

	// slow marks the peers whose latest answer was overdue, though its bytes moved. If the link that is
	// slow is this replica's own, all are soon marked, and then none is passed over.
	slow [MaxReplicas]bool
}

// A piece is a request that has yet to be answered.
type piece struct {
	span
	to    int
	sent  time.Duration
	spent int // of the allowance for background work
	// moved is when it was sent, or bytes came of its answer or of one ahead of it at that peer.
	// Answers to later ones do not count, or they would keep a lost piece waiting for ever.
	moved time.Duration
	// arriving says that part of such an answer has come. The peer's beats may be stuck behind the rest.
	arriving bool
}

// A want is what a window should fetch just now.
type want struct {
	span
	unit       int64 // about how many bytes each op takes; 1 for a file
	room       int64 // for the stash and all that is asked for
	urgent     bool  // commits wait for it, so no peer is spared
	background bool  // it yields to commits

	// due, if set, returns the end of the part of a gap that is not just late.
	due func(gap span, waited time.Duration) uint64
	// reach returns the end of what a live peer could serve.
	reach func(i int, p *peer) uint64
	// request returns the message that asks for a piece, of at most about so many bytes.
	request func(piece span, bytes int) Message
}

// pull asks for the earliest parts of what is wanted, as far as there is room.
func (w *window[T]) pull(r *Replica, want *want) {
	w.expire(r, want)
	// Pieces grow quickly, and a slow link may not have room for a window of large ones.
	w.pieceBytes = cmp.Or(w.pieceBytes, max(1, min(r.cfg.ChunkBytes/16, max(int(want.unit), firstPiece))))
	for rest := want.span; ; {
		gap, waited := w.gap(rest, r.now)
		if gap.from >= gap.end {
			return
		}
		at := slices.IndexFunc(w.asked, func(p piece) bool { return p.end > gap.from })
		if at < 0 {
			at = len(w.asked)
		} else if next := w.asked[at]; next.from <= gap.from {
			rest.from = next.end
			continue
		} else {
			gap.end = min(gap.end, next.from)
		}
		if want.due != nil {
			gap.end = min(gap.end, want.due(gap, waited))
		}
		crowded := w.overflowed || w.bytes+int64((len(w.asked)+1)*w.pieceBytes) > want.room ||
			int64(len(w.asked)+1)*want.unit > int64(Streams*(r.cfg.Replicas-1)*w.pieceBytes)
		if gap.from >= gap.end || crowded && gap.from > want.from {
			return
		}
		to := w.source(r, want, gap.from)
		if to < 0 {
			return
		}
		gap.end = min(gap.end, want.reach(to, &r.peers[to]), gap.from+uint64(max(1, int64(w.pieceBytes)/want.unit)))
		w.asked = slices.Insert(w.asked, at, piece{span: gap, to: to, sent: r.now, moved: r.now})
		r.host.Send(to, want.request(gap, w.pieceBytes))
		if want.background {
			w.asked[at].spent = int(min(int64(w.pieceBytes), int64(gap.end-gap.from)*want.unit))
			r.health.Spend(to, w.asked[at].spent)
		}
	}
}

// expire forgets the pieces that are no longer needed, will not come, or may come sooner from an idle peer.
func (w *window[T]) expire(r *Replica, want *want) {
	for _, p := range w.asked {
		w.slow[p.to] = w.slow[p.to] || p.arriving && r.now-p.sent >= r.patienceWith(p.to)
	}
	mine := w.askedOf()
	w.asked = slices.DeleteFunc(w.asked, func(p piece) bool {
		w.wide = w.wide || r.now-p.sent > r.cfg.Heartbeat
		moves := (r.live(p.to) || p.arriving && r.peers[p.to].up) && r.now-p.moved < r.patienceWith(p.to)
		outdone := w.slow[p.to] && r.cfg.count(func(i int) bool { return mine[i] == 0 && !w.slow[i] && w.holds(r, want, i, p.from) }) > 0
		if moves && !outdone {
			return p.end <= want.from
		}
		w.fail(r, p.to)
		w.resize(r, false)
		return true
	})
}

// patienceWith returns how long a peer has for a piece.
func (r *Replica) patienceWith(peer int) time.Duration {
	return 3*r.timeout() + r.peers[peer].distance(&r.cfg) + 2*r.backup.transit
}

// askedOf counts the pieces that wait at each peer.
func (w *window[T]) askedOf() (count [MaxReplicas]int) {
	for _, p := range w.asked {
		count[p.to]++
	}
	return count
}

func (w *window[T]) holds(r *Replica, want *want, peer int, from uint64) bool {
	return r.live(peer) && !w.failed[peer] && want.reach(peer, &r.peers[peer]) > from
}

// source returns the peer to ask for a piece, or -1 if that must wait.
func (w *window[T]) source(r *Replica, want *want, from uint64) int {
	mine := w.askedOf()
	prompt := func(i int) bool { return !w.slow[i] && !r.paths.from[i].stalled }
	steady := func(i int) bool { return prompt(i) && r.paths.from[i].steady(r.now) }
	holds := r.preferring(func(i int) bool { return w.holds(r, want, i, from) }, steady, prompt)
	idle := func(i int) bool { return mine[i] < Streams && (!want.background || r.health.Affords(i)) }
	best := balance.Pick(r.cfg.Replicas, 0, func(i int) (balance.Load, int, bool) { return r.health.Load(i), 0, holds(i) })
	switch {
	case best < 0:
		if r.now-w.lastFailed >= r.cfg.Heartbeat {
			w.failed = [MaxReplicas]bool{} // begin another round
		}
		return -1
	case want.urgent || w.wide && !r.health.Load(best).LastResort():
		// When commits wait for every replica that is in step, the primary is as good a source as any.
		anyInStep := want.background && r.spares() == 0
		return balance.Pick(r.cfg.Replicas, 0, func(i int) (balance.Load, int, bool) {
			load := r.health.Load(i)
			return load, mine[i], holds(i) && idle(i) && (!load.LastResort() || want.urgent || anyInStep && load == balance.Primary)
		})
	case idle(best):
		return best
	}
	return -1
}

// preferring narrows a choice of peers by the first further test that any of them passes.
func (r *Replica) preferring(possible func(peer int) bool, tests ...func(peer int) bool) func(peer int) bool {
	for _, passes := range tests {
		if both := func(i int) bool { return possible(i) && passes(i) }; r.cfg.count(both) > 0 {
			return both
		}
	}
	return possible
}

// advance notes that bytes have come of the answer for a piece. It returns the piece's index, or -1.
func (w *window[T]) advance(r *Replica, peer int, from uint64, partly bool) int {
	at := slices.IndexFunc(w.asked, func(p piece) bool { return p.to == peer && p.from == from })
	for i := 0; at >= 0 && i < len(w.asked); i++ {
		if p := &w.asked[i]; p.to == peer && p.sent >= w.asked[at].sent {
			p.moved, p.arriving = r.now, p.arriving || partly
		}
	}
	return at
}

// answered ends the piece that a peer was asked for, and reports whether there was one.
func (w *window[T]) answered(r *Replica, peer int, from uint64, useful bool) bool {
	at := w.advance(r, peer, from, false)
	if at < 0 {
		return false
	}
	took := r.now - w.asked[at].sent
	if spent := w.asked[at].spent; spent > 0 && useful {
		r.health.Finished(spent, took)
	}
	w.asked = slices.Delete(w.asked, at, at+1)
	w.slow[peer] = w.slow[peer] && took >= r.patienceWith(peer)
	if !useful {
		w.fail(r, peer)
		return true
	}
	if r.now-w.lastFailed > r.timeout() {
		w.failed = [MaxReplicas]bool{}
	}
	w.quickest = min(cmp.Or(w.quickest, took), took)
	w.resize(r, took < min(w.quickest, r.timeout()+r.peers[peer].distance(&r.cfg))+r.timeout()/2)
	return true
}

func (w *window[T]) fail(r *Replica, peer int) { w.failed[peer], w.lastFailed = true, r.now }

func (w *window[T]) resize(r *Replica, grow bool) {
	step := 1 + w.pieceBytes/8
	if !grow {
		step = -step
	}
	w.pieceBytes = max(1, r.cfg.ChunkBytes/1024, min(w.pieceBytes+step, r.cfg.ChunkBytes/2))
}
