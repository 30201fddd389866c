package vsr

import (
	"math"
	"time"
)

// loanTimeouts without progress end a loan. They allow for loading a large checkpoint.
const loanTimeouts = 200

// A loan is the log that a peer needs after a checkpoint that it has fetched from this replica. Without
// that log it would have to fetch another checkpoint, and so on for ever. The log
// is kept only while the disk can spare the room, so a slow peer holds up no write.
type loan struct {
	after Op // the peer needs what follows; 0 if there is no loan
	until time.Duration
}

// lend notes that a peer is fetching a checkpoint. The current one counts too, because under
// load the one that would delete it can begin the moment that its successor is on disk.
func (r *Replica) lend(peer int, op Op) {
	r.retention.loans[peer] = loan{op, r.now + loanTimeouts*r.timeout()}
	until := r.now + freshTimeouts*r.timeout()
	if op >= r.saver.current {
		r.saver.currentLent = until
	} else {
		r.saver.olderLent = until
	}
}

// Lends reports whether another checkpoint would delete one that a peer is fetching.
func (r *Replica) Lends() bool { return r.now < r.saver.olderLent }

// followLoans moves each loan on with its peer, until that has reached the current checkpoint.
func (r *Replica) followLoans() {
	for i := range r.cfg.Replicas {
		switch l, commit := &r.retention.loans[i], r.peers[i].Commit; {
		case r.now >= l.until || commit > r.saver.current && !r.peers[i].Far:
			*l = loan{}
		case commit > l.after:
			*l = loan{commit, r.now + loanTimeouts*r.timeout()}
		}
	}
}

// lentFrom returns the first op that is kept for a peer.
func (r *Replica) lentFrom() Op {
	from := Op(math.MaxUint64)
	for _, l := range r.retention.loans {
		if l.after > 0 && r.room.Spare {
			from = min(from, l.after+1)
		}
	}
	return from
}

// A lender is the peer whose checkpoint a backup has installed. It is counted on until a time, which each of its entries puts off.
type lender struct {
	peer  int
	until time.Duration
}

func (r *Replica) countOn(peer int) {
	r.backup.lender = lender{peer, r.now + patientTimeouts*r.timeout()}
}

// mayBeLent reports whether entries that a peer has released may still come from the lender.
func (r *Replica) mayBeLent(refuser int) bool {
	l := r.backup.lender
	return r.now < l.until && refuser != l.peer && r.live(l.peer)
}

// fetchAhead fetches the entries after a checkpoint while that is still on its way, and keeps them in
// memory. It is for a backup that one checkpoint has not brought level: its peers may have no room to keep them.
func (r *Replica) fetchAhead() {
	if b, t := &r.backup, &r.transfer; b.lender.until != 0 && t.op != 0 && t.op < b.commit && !t.optional {
		b.window.pull(r, &want{
			span: opSpan(max(t.op, b.match)+1, b.commit), unit: r.entryBytes, room: r.cfg.PipelineBytes, background: true,
			reach: r.reach, request: r.requestEntries,
		})
	}
}
