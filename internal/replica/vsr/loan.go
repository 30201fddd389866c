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

// lend notes that a peer is fetching a checkpoint.
func (r *Replica) lend(peer int, op Op) {
	r.retention.loans[peer] = loan{op, r.now + loanTimeouts*r.timeout()}
	r.retention.lentCopies[peer].renew(op, r.now+patientTimeouts*r.timeout())
	r.holdCheckpoint(op)
}

// LendToCopy keeps the log after an op for a new machine, which will be the replica with
// an index. It also keeps the checkpoint at that op, if that is what the machine is fetching.
func (r *Replica) LendToCopy(index int, after Op, checkpoint bool) {
	if !r.enter() || index < 0 || index >= MaxReplicas {
		return
	}
	r.retention.loans[MaxReplicas+index] = loan{after, r.now + loanTimeouts*r.timeout()}
	if checkpoint {
		r.holdCheckpoint(after)
	}
}

// holdCheckpoint puts off the checkpoint that would delete one which is being fetched. The current
// one counts too, because under load that can begin the moment that its successor is on disk.
func (r *Replica) holdCheckpoint(op Op) {
	if until := r.now + freshTimeouts*r.timeout(); op >= r.saver.current {
		r.saver.currentLent = until
	} else {
		r.saver.olderLent = until
	}
}

// Lends reports whether another checkpoint would delete one that a peer is fetching.
func (r *Replica) Lends() bool { return r.now < r.saver.olderLent }

// followLoans moves each loan on with its peer, until that has reached the current checkpoint.
func (t *retention) followLoans(peers []peer, current Op, now, timeout time.Duration) {
	for i := range peers {
		if c := &t.lentCopies[i]; now >= c.until {
			*c = lentCopy{}
		}
		switch l, commit := &t.loans[i], peers[i].Commit; {
		case now >= l.until || commit > current && !peers[i].Far:
			*l = loan{}
		case commit > l.after:
			*l = loan{commit, now + loanTimeouts*timeout}
		}
	}
}

// lentFrom returns the first op that is kept for a peer, if the disk can spare the room.
func (t *retention) lentFrom(spare bool, now time.Duration) Op {
	from := Op(math.MaxUint64)
	for _, l := range t.loans {
		if l.after > 0 && spare && now < l.until {
			from = min(from, l.after+1)
		}
	}
	return from
}

// A lender is the peer whose checkpoint a backup has installed. It is counted on until a time, which each of its entries puts off.
type lender struct {
	peer  int
	until time.Duration

	chased bool          // the backup has had to fetch ahead
	stored time.Duration // when it last took an entry from its stash
}

func (r *Replica) countOn(peer int) {
	r.backup.lender.peer, r.backup.lender.until = peer, r.now+patientTimeouts*r.timeout()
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
		b.lender.chased = true
		r.stashAfter(max(t.op, b.match))
	}
}

// worksOffStash reports whether such a backup is still storing those entries, and trimming by what they release.
// If it asked for a checkpoint whenever it lacked room meanwhile, it would fall behind again.
func (l *lender) worksOffStash(now, timeout time.Duration) bool {
	return l.chased && now < l.stored+freshTimeouts*timeout
}

// stashAfter fetches the committed entries after an op into memory, as far as there is room.
func (r *Replica) stashAfter(op Op) {
	w, wanted := &r.backup.window, opSpan(op+1, r.backup.commit)
	// A window asks for a large entry only if it is the first that is wanted.
	if gap, _ := w.gap(wanted, r.now); gap.from < gap.end && !w.overflowed {
		w.pull(r, &want{
			span: span{gap.from, wanted.end}, unit: r.entrySize.bytes, room: r.cfg.PipelineBytes, background: true,
			reach: r.reach, request: r.requestEntries,
		})
	}
}
