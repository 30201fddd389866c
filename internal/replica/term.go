package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/internal/replica/grant"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A term is what a primary holds for the length of its view. What is queued
// when the view ends is dropped, and the edges send it to the next primary.
type term struct {
	view        vsr.View
	queue       []*proposal // only the last still takes commands
	grants      grant.Controller
	gathering   gathering
	queuedBytes int
	spares      [][]byte   // for proposals; at most maxSpares
	changes     []*change  // unfinished
	unlogged    []unlogged // barriers, oldest first

	format   wire.Format   // of the next entry
	heldBack time.Duration // when somebody last lacked a newer one

	stamps  stamper
	began   time.Duration
	first   vsr.Op // its first entry with a time of its own, or 0
	reached bool   // a batch has come

	putBack wire.Commit // the last proof of old disks that was put in the queue

	growing bool // higher limits are on their way through the log

	inheriting inheriting
	forking    forking
	keeper     keeper
	clearer    clearer
	sparer     sparer
	heldUp     wire.Commit // see makeWayFor

	verdicts  vsr.Op // the log carries those of entries through here
	sweep     sweeping
	unapplied *proposal // the last to be proposed, until it is applied

	full      bool       // as last put in the queue
	refusing  bool       // it is full, or refuses the largest holders
	keepBytes int64      // Limits.KeepBytes, as last put in the queue
	fit       broker.Fit // likewise
	backups   backupProgress
	ration    budget.Ration
	ageing    budget.Ageing
	shutOut   bool // ageing has counted time during which shutsOutConsumer held

	proposed, commanded time.Duration // when any entry was last proposed, and one with commands
	delivered           time.Duration // when one was last applied
	joined              bool          // the last one with commands had them from several batches
}

// followView begins and ends terms.
func (n *Node) followView() {
	view, leading := n.vsr.Leading()
	leading = leading && !n.ended()
	if view != n.view {
		n.view = view
		n.counts.Views++
	}
	if t := n.term; t != nil && (!leading || view != t.view) {
		n.term = nil
		n.clock.Resign()
		for _, p := range t.queue {
			t.dequeued(p)
		}
		for _, u := range t.unlogged {
			u.from.endPeek(&u.batch) // the edge sends it again when it hears of the next view
		}
		for _, c := range t.changes {
			c.finish(0, ErrNotPrimary)
		}
	}
	if n.term == nil && n.clock.Lead(leading, n.applied.Configured) {
		n.budget.unwritten = 0 // every earlier proposal is applied or lost
		now := n.host.Now()
		n.term = &term{view: view, began: now, full: n.applied.Full, keepBytes: n.applied.Limits.KeepBytes, proposed: now, commanded: now, format: n.formats.termFormat(), heldBack: now}
		n.term.fit = n.applied.keeping.Fit
		n.term.stamps = stamper{n.clock, n.vsr.Grace, n.applied.timing}
		n.term.sweep, n.term.backups = sweeping{log: &n.applied, now: n.host.Now}, backupProgress{log: &n.applied, keys: n.config.BackupKeys}
		n.term.grants.Most, n.term.grants.Pipeline = n.config.EdgeQueueBytes/2, int(n.config.PipelineBytes)
		for _, e := range n.edges.list {
			e.share, e.granted, e.shed, e.turn = nil, wire.Grant{}, nil, turn{}
		}
		if !n.applied.Configured {
			n.term.format = n.formats.newest // a new cluster has nothing to roll back to
			n.beginNumbers()
			n.enqueue(sender{numbers: 1}, broker.AppendFirstLimits(nil, n.config.Limits, n.config.Growth))
			n.term.keepBytes = n.config.Limits.KeepBytes
		}
	}
}

// enqueue copies commands into the next entry that has room for them.
func (n *Node) enqueue(s sender, commands []byte) {
	t := n.term
	s.size = len(commands)
	if last := len(t.queue) - 1; last < 0 || !t.queue[last].hasRoom(&s, t.grants.PaceBytes(), n.config.EntryBytes) {
		t.queue = append(t.queue, t.newProposal(n.host.Now()))
	}
	p := t.queue[len(t.queue)-1]
	if len(p.senders) == 0 || s.patience < p.patience {
		p.patience = s.patience
	}
	p.buf, p.numbers, p.senders = append(p.buf, commands...), p.numbers+s.numbers, append(p.senders, s)
	n.countQueued(&s, s.size)
}

func (n *Node) countQueued(s *sender, bytes int) {
	n.term.countQueued(s, bytes)
	n.budget.unwritten += int64(bytes)
}

func (t *term) countQueued(s *sender, bytes int) {
	t.queuedBytes += bytes
	if s.edge != nil {
		s.edge.queuedBytes += bytes
	}
}

// maxSpares allows for a queue that comes and goes. A buffer that grows batch by batch leaves four times its size as garbage.
const maxSpares = 8

func (t *term) newProposal(now time.Duration) *proposal {
	var buf []byte
	if last := len(t.spares) - 1; last >= 0 {
		buf, t.spares[last], t.spares = t.spares[last], nil, t.spares[:last]
	}
	return &proposal{begun: now, buf: slices.Grow(buf, vsr.HeaderSize)[:vsr.HeaderSize]}
}

func (t *term) dequeued(p *proposal) {
	for _, s := range p.senders {
		t.countQueued(&s, -s.size)
	}
}

// propose turns the queue into entries, as far as the pipeline allows.
func (n *Node) propose() {
	t := n.term
	if t == nil {
		return
	}
	now := n.host.Now()
	if t.gathering.endRound(now) && len(t.queue) > 0 {
		p := t.queue[len(t.queue)-1]
		p.gathered = cmp.Or(p.gathered, now)
	}
	for len(t.queue) > 0 && n.vsr.CanPropose() && n.ripe(now) {
		p := t.queue[0]
		if !t.stamps.mayStamp(p, now-t.delivered) {
			p.ripened = true
			if n.vsr.InFlight() == 0 {
				n.seal(t.newProposal(now), now)
			}
			break
		}
		t.queue, t.commanded = slices.Delete(t.queue, 0, 1), now
		t.dequeued(p)
		p.paused, t.joined = max(min(now-p.begun, n.pause(p)), p.gathered-p.begun), len(p.senders) > 1
		n.seal(p, now)
	}
	t.sweep.watch(now, t.commanded, t.refusing)
	if n.vsr.InFlight() == 0 && n.vsr.CanPropose() && (t.stamps.wantsEntry(t.unapplied == nil) || n.wantsIdleEntry(now)) {
		n.seal(t.newProposal(now), now)
	}
}

// seal adds the verdicts that the log has yet to carry, and proposes the entry.
func (n *Node) seal(p *proposal, now time.Duration) {
	t := n.term
	n.stamp(p)
	n.moveTime(p)
	buf, through := n.machine.broker.AppendVerdicts(p.buf, t.verdicts, vsr.HeaderSize+vsr.MaxBody-len(p.buf))
	if through != t.verdicts {
		p.numbers++
	}
	t.verdicts, t.proposed, p.buf = through, now, nil
	if len(t.spares) < maxSpares {
		t.spares = append(t.spares, buf[:0])
	}
	t.unapplied = p
	n.counts.Entries++
	n.vsr.Propose(bytes.Clone(buf), p.numbers, p)
	t.first = cmp.Or(t.first, n.vsr.Head().Op)
}
