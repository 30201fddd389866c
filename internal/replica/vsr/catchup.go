package vsr

import "time"

// A backup grows more patient with each entry that it asks for because it is late, and
// less with each that arrives, so that in the long run it asks for one in resendOneIn.
// More would deepen the queue that made them late.
const (
	resendOneIn  = 128
	patienceStep = 16 // a request adds this part
)

// catchUp takes in the entries that came early, and fetches those that a backup has
// missed or that are late: from other backups while they have them.
func (r *Replica) catchUp() {
	b := &r.backup
	if r.mode != following {
		return
	}
	for it := b.window.first(); it != nil && r.accept(it.value); it = b.window.first() {
		b.window.dropFirst()
		b.lender.stored = r.now
	}
	r.learnCommit(0)
	if b.match >= b.head {
		b.far, b.window, b.lender = false, window[Entry]{}, lender{}
		return
	}
	lacks := int64(b.commit-min(b.commit, b.match)) * r.entrySize.bytes
	// Far behind, it only fetches. New entries would queue on its link until it fetched them too.
	// Fetching trails by a round trip, and it takes another for new entries to come again.
	late := r.health.Lateness(b.match, 2*r.peers[r.cfg.primaryOf(r.meta.View)].distance(&r.cfg))
	behind := max(float64(lacks)/float64(r.cfg.PipelineBytes), late)
	waits, through := r.waitsForRoom(), b.head
	if waits {
		through = min(through, r.log.head().Op) // it still proves what it holds
	}
	b.far = r.transfer.active || waits || behind > 1 || b.far && behind > 0.5
	if b.far {
		b.overdue = b.head
	}
	needed := b.overdue > b.match && r.spares() < 0
	switch {
	case r.transfer.active && r.transfer.optional && r.transfer.op == 0 && !needed && !waits:
		// A replica that was cut off takes a beat or two to hear who else is in step.
		r.transfer.abandon()
		b.skipped = false
	case r.transfer.active:
		r.fetchAhead()
	case r.backlogged():
	case waits && b.lender.worksOffStash(r.now, r.timeout()):
		r.stashAfter(b.match)
	case waits && !r.holdsUnproved():
		b.skipped = false
		r.seekRoom()
	case r.log.head().Op == 0 && r.peers[r.cfg.primaryOf(r.meta.View)].Checkpoint > 0:
		r.startTransfer(2 * r.cfg.Heartbeat) // it has just started, and has yet to hear from every peer
	case needed && r.member() && !r.holdsUnproved() && lacks > r.cfg.CheckpointBytes && !b.skipped && r.offersCheckpoint(r.cfg.primaryOf(r.meta.View)):
		// A checkpoint ends the wait sooner. The entries before it are fetched afterwards.
		r.startTransfer(0)
		b.skipped, r.transfer.optional = true, true
	default:
		b.window.pull(r, &want{
			span: opSpan(b.match+1, through), unit: r.entrySize.bytes, room: r.cfg.PipelineBytes, urgent: needed, background: b.far,
			due: r.due, reach: r.reach, request: r.requestEntries,
		})
	}
}

// holdsUnproved reports whether the log ends in entries that may or may not be the primary's. A checkpoint
// would take their place, and this replica may be the last of the quorum that committed them.
func (r *Replica) holdsUnproved() bool { return r.log.head().Op > max(r.backup.match, r.commit) }

// offersCheckpoint reports whether a peer could send a checkpoint that this replica has yet to reach.
// It writes a new one for a replica that has no room.
func (r *Replica) offersCheckpoint(i int) bool {
	p := &r.peers[i]
	return r.live(i) && r.peerIsMember(i) && (p.Checkpoint > r.commit || r.roomless() && r.hasMoreRoom(i) && p.Done > r.commit)
}

// due returns how much of a gap is worth fetching. The rest is probably on its way,
// and fetching it too would double the load on a network that is already slow.
func (r *Replica) due(gap span, waited time.Duration) uint64 {
	b := &r.backup
	patience := max(r.cfg.Heartbeat/2+b.lateness, b.transit)
	if Op(gap.from) <= b.commit {
		patience = max(patience, min(4*patience, 4*r.cfg.Heartbeat)) // no write waits for it yet
	}
	if waited >= patience {
		return gap.end
	}
	return uint64(max(b.overdue, r.lateOutline(patience))) + 1
}

func (r *Replica) reach(i int, p *peer) uint64 {
	switch {
	case i == r.cfg.primaryOf(r.meta.View):
		return uint64(r.backup.head) + 1
	case p.View == r.meta.View && r.peerIsProved(i):
		return uint64(p.Commit) + 1
	}
	return 0
}

func (r *Replica) requestEntries(piece span, bytes int) Message {
	m := &Fetch{From: Op(piece.from), Through: Op(piece.end - 1), Bytes: int64(bytes)}
	if b := &r.backup; m.From > b.overdue {
		b.lateness = min(b.lateness+(r.cfg.Heartbeat/2+b.lateness)/patienceStep, r.timeout())
		r.counts.Resends++
	}
	return m
}

// onFetched takes entries only from a replica in this view. What a later view
// committed need not be in this primary's log, and must not be acknowledged to it.
func (r *Replica) onFetched(from int, m *Fetched) {
	b := &r.backup
	if r.mode != following || m.View != r.meta.View {
		return
	}
	asked := b.window.answered(r, from, uint64(m.From), len(m.Entries) > 0)
	r.entrySize.fetched(m.Entries)
	for _, e := range m.Entries {
		r.receive(e)
	}
	r.learnCommit(m.Commit)
	switch p := &r.peers[from]; {
	case len(m.Entries) > 0 && m.From == b.probe && m.From > b.match && b.match+1 < p.Keep:
		r.startTransfer(0) // this log parts from the primary's among the entries that are released
	case len(m.Entries) > 0:
		r.counts.CatchUps++
		if from == b.lender.peer && r.now < b.lender.until {
			r.countOn(from)
		}
	case m.From <= b.match:
	case r.log.head().Op < p.Keep && r.mayBeLent(from):
	case asked && m.From < p.Keep && m.From <= p.Checkpoint && r.log.head().Op < p.Keep:
		r.startTransfer(0)
	case asked && m.From < p.Keep && m.From <= p.Checkpoint:
		// The source's oldest entry would prove all before it, and those after it are still needed.
		b.probe, b.probed = p.Keep, r.now
		r.host.Send(from, &Fetch{From: b.probe, Through: b.probe})
	case m.From <= r.log.head().Op && (m.From == b.probe || asked && r.now-b.probed > r.timeout()):
		// This replica may hold the only good copy of what the source lacks.
		// The entry after it would prove that copy.
		b.probe, b.probed = m.From+1, r.now
		r.host.Send(from, &Fetch{From: b.probe, Through: b.probe})
	}
}
