package vsr

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// maxTimeLead is how far log time may run ahead of the last committed entry,
// so that an outage or a pause ages no lease by more than this.
const maxTimeLead = time.Second

// uncommittedShare is the part of the pipeline that may be on its way to a quorum. It
// queues in the network, where the beats wait behind it.
const uncommittedShare = 4

// longestTransit is the most that one entry counts for in the usual time to commit. A longer one
// has spanned a freeze, and would have a handover that fails hold up the writes for as long.
const longestTransit = 2 * time.Second

// primary is the state of the replica that leads.
type primary struct {
	opening   Op   // the view's first entry
	open      bool // that entry is applied
	roster    Roster
	excused   Set         // Header.Excused
	trial     Op          // the entry that must commit before a fence is made, or 0
	format    uint8       // from Mark
	clock     uint64      // from Mark
	skip      wire.Commit // numbers that the next entry passes over
	acked     [MaxReplicas]Op
	stamped   time.Duration // when the head was made
	holdsTime bool
	leap      time.Duration // see LeapTime
	quorate   time.Duration // when a quorum was last in touch
	transit   time.Duration // Beat.Transit
	quickest  time.Duration // from a proposal to its commit

	order, slow [MaxReplicas]int // room for audience
	spreading   spreading

	heir           heir
	dismissedUntil [MaxReplicas]time.Duration
	returns        [MaxReplicas]readmission
}

// openView makes the winner of an election the primary.
func (r *Replica) openView(invite *Invite) {
	r.dropUncommitted(r.election.votes[:])
	opening := Stamp{r.meta.View, r.log.head().Op + 1}
	r.mode, r.election = leading, election{}
	r.primary = primary{opening: opening.Op, roster: r.logRoster(), stamped: r.now, quorate: r.now}
	r.counts.ViewsOpened++
	if head := r.log.head(); !r.cfg.isInherited(head) {
		r.primary.excused = head.Excused
	}
	var numbers int
	var unsure wire.Commit
	if wire.Format(r.log.head().Format).Has(rule.UnsureNumbers) {
		if invite.Cold {
			unsure = r.log.head().Last - r.log.header(r.commit).Last
		} else {
			numbers = r.log.numbersToRetire()
		}
	}
	if invite.Cold {
		for i := range r.cfg.Replicas {
			r.primary.roster[i] = Incarnation{Boot: invite.Boots[i], Since: opening, Cold: true}
		}
		r.primary.excused = invite.excused(r.cfg.Replicas)
		r.join(opening)
		r.counts.ColdStarts++
		if r.cfg.ColdSkip != nil {
			r.primary.skip, r.primary.clock = r.cfg.ColdSkip(*r.log.head())
		}
	}
	r.proposeRoster(numbers, unsure)
}

func (r *Replica) proposeRoster(numbers int, unsure wire.Commit) {
	c := codec{parts: [][]byte{make([]byte, HeaderSize, 256)}}
	r.primary.roster.fields(&c)
	if unsure != 0 {
		number(&c, &unsure)
	}
	r.propose(KindRoster, c.parts[0], numbers, nil)
}

// Leading reports whether this replica is a primary that has applied every
// entry of earlier views, and in which view.
func (r *Replica) Leading() (View, bool) { return r.meta.View, r.mode == leading && r.primary.open }

// CanPropose reports whether the replica is leading and has room for an entry.
func (r *Replica) CanPropose() bool {
	if _, ok := r.Leading(); !ok || r.primary.heir.chosen {
		return false
	}
	return r.log.bytesAfter(min(r.applier.finished, r.writer.synced)) < r.cfg.PipelineBytes &&
		r.log.bytesAfter(r.commit) < r.cfg.PipelineBytes/uncommittedShare && r.InFlight() < r.cfg.PipelineEntries
}

// InFlight returns how many entries are not yet committed.
func (r *Replica) InFlight() int { return int(r.log.head().Op - r.commit) }

// Quickest returns the least time that an entry of this primary has taken to commit.
func (r *Replica) Quickest() time.Duration { return r.primary.quickest }

// Propose adds an entry that uses so many commit numbers. The replica keeps
// buf, which is HeaderSize spare bytes and then the body. The tag comes back in
// Machine.Apply, unless the view ends first. CanPropose must be true.
func (r *Replica) Propose(buf []byte, numbers int, tag any) {
	if !r.CanPropose() || len(buf) > HeaderSize+MaxBody {
		panic(fmt.Sprintf("vsr: a proposal of %d bytes, with CanPropose %v", len(buf), r.CanPropose()))
	}
	r.enter()
	r.propose(KindBatch, buf, numbers, tag)
	r.proceed()
}

// Stop ends the replica's work for a reason of the state machine's, which Err returns.
func (r *Replica) Stop(err error) { r.stop(err) }

// Mark gives the entries that this view proposes from now on, and all that ever
// follow them, at least this Header.Format and Header.Clock.
func (r *Replica) Mark(format uint8, clock uint64) { r.primary.format, r.primary.clock = format, clock }

// Skip has the next entry that this view proposes pass over so many commit numbers.
func (r *Replica) Skip(numbers wire.Commit) { r.primary.skip = numbers }

// HoldTime says whether the entries that this view proposes from now on leave log time as it is.
func (r *Replica) HoldTime(hold bool) { r.primary.holdsTime = hold }

// LeapTime has the next entry that this view proposes move log time on by at least so much, unless that is held.
func (r *Replica) LeapTime(by time.Duration) { r.primary.leap = by }

func (r *Replica) propose(kind Kind, buf []byte, numbers int, tag any) {
	r.assert(r.mode == leading, "only a primary proposes")
	head := r.log.head()
	at := min(head.Time+r.now-r.primary.stamped, r.log.header(r.commit).Time+maxTimeLead)
	at = max(at, head.Time+r.primary.leap)
	if r.primary.holdsTime {
		at = head.Time
	}
	r.primary.stamped, r.primary.leap = r.now, 0
	h := Header{
		Parent: head.Sum, View: r.meta.View, Op: head.Op + 1, Commit: r.commit, Time: max(at, head.Time),
		Last: head.Last + r.primary.skip + wire.Commit(numbers), Numbers: uint32(numbers), Kind: kind,
		Format: max(head.Format, r.primary.format), Clock: max(head.Clock, r.primary.clock), Excused: r.primary.excused,
	}
	h.Fenced = h.allowsFences() && r.primary.roster.fenced() != 0
	e := Seal(h, buf)
	r.primary.skip = 0
	r.log.push(e, tag)
	s := r.log.at(e.Op)
	if r.cfg.Proposing != nil {
		r.cfg.Proposing(&s.Entry)
	}
	s.proposed, s.grace = r.now, r.Grace()
	r.spread(s)
	r.decodeProposed(s.Entry)
}

// onAck counts only the run that the log admits: an earlier run's disk may be gone.
func (r *Replica) onAck(from int, view View, boot uint64, op Op) {
	if p := &r.primary; r.mode == leading && view == r.meta.View && boot == p.roster[from].Boot {
		p.acked[from] = max(p.acked[from], min(op, r.log.head().Op))
	}
}

// quorumStored returns the op through which a quorum has this primary's log on disk.
func (r *Replica) quorumStored() Op {
	acked := r.primary.acked
	acked[r.cfg.Index] = r.writer.synced
	slices.Sort(acked[:])
	return acked[MaxReplicas-r.cfg.quorum()]
}

func (r *Replica) advanceCommit() {
	if r.mode != leading {
		return
	}
	op := r.quorumStored()
	if op <= r.commit || op < r.primary.opening {
		return
	}
	timely := r.lastTimely(op)
	if timely > r.commit {
		r.commitAsPrimary(timely)
	}
	if timely < op {
		r.overran()
	}
}

func (r *Replica) commitAsPrimary(op Op) {
	r.overrun.forget(r.log.at(op), r.now, r.primary.usualGrace(&r.cfg))
	r.commitThrough(op)
	r.vouched = Stamp{r.meta.View, op}
	if r.cfg.Committing != nil {
		r.cfg.Committing(*r.log.header(op))
	}
	p, took := &r.primary, r.now-r.log.at(op).proposed
	p.quickest = min(cmp.Or(p.quickest, took), took)
	p.transit += (min(took, longestTransit) - p.transit) / 4
	if tag, ok := r.log.at(op).tag.(Streamed); r.InFlight() == 0 && (!ok || !tag.ExpectsSuccessor()) {
		r.broadcast(&Prepare{View: r.meta.View, Commit: op}) // no entry may follow to carry it
	}
}

// A Streamed is the tag of a proposal that knows whether another is likely within milliseconds.
// The backups then learn of its commit from that one, or else from the next beat, and need no message for it.
type Streamed interface{ ExpectsSuccessor() bool }

// onRejoin admits a new run. That run is silent until the entry commits, so it
// commits on a quorum of the others.
func (r *Replica) onRejoin(from int, m *Rejoin) {
	p := &r.primary
	if r.mode != leading || p.roster[from].Since != m.Previous || p.roster[from].Boot == m.Boot {
		return
	}
	if p.roster[from].isFence() && !r.mayReadmit(from) {
		return
	}
	p.roster[from] = Incarnation{Boot: m.Boot, Since: Stamp{r.meta.View, r.log.head().Op + 1}}
	p.acked[from], p.excused = 0, p.excused&^(1<<from)
	r.proposeRoster(0, 0)
}

// watchQuorum makes a primary that has no quorum resign, and one that has been
// passed by a failed candidate move above it, since that replica cannot come back down.
func (r *Replica) watchQuorum() {
	if r.mode != leading {
		return
	}
	p, backers := &r.primary, 1+r.cfg.count(r.backs)
	passed := r.cfg.count(func(i int) bool { return r.live(i) && r.peers[i].View > r.meta.View && r.peers[i].Complaining }) > 0
	switch {
	case backers < r.cfg.quorum():
		if r.now-p.quorate > r.silence()+r.timeout()+r.tempo().quorumTrip() {
			r.counts.Resignations++
			r.resign()
		}
	case passed && r.commit >= p.opening:
		r.stand(false)
	default:
		p.quorate = r.now
	}
}

// backs reports whether a peer follows this primary, by its beats.
func (r *Replica) backs(i int) bool {
	peer, run := &r.peers[i], &r.primary.roster[i]
	return r.live(i) && peer.View == r.meta.View && !peer.Complaining && peer.Boot == run.Boot && (peer.Member || run.Cold)
}
