package sim

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A write that was ordered in time may be committed after its deadline in two cases only: its entry took no longer than entries
// usually do, and it is late by wire.MaxGrace at most; or the next primary's voters could not show that it was never committed.

// commitHistory is what the oracle knows of how entries came to be committed.
type commitHistory struct {
	made    map[uint64]*origin // by an entry's sum
	slowest map[vsr.View]time.Duration
	vouched map[*process]vsr.Stamp // the last entry that a run has acknowledged or committed
	members map[uint64]*process    // that have voted, by boot id
	ballots map[vsr.View][]ballot  // the votes that reached the candidate
	outside map[*process]vsr.View  // the last view for which a run stood while it was no member
	newest  map[*process]*origin   // the last entry that a run has made
	overran map[*process]overrun
}

// An overrun is the last time that a run left its view because an entry took too long.
type overrun struct {
	count   uint64
	at      time.Duration
	allowed time.Duration // for its entries of the next minute
}

// An origin is how an entry was made.
type origin struct {
	vsr.Header
	roster    *vsr.Roster // of the log that ends with it, or nil
	at        time.Duration
	by        *process
	timed     bool          // it has a write with a deadline that it would not refuse
	committed time.Duration // by the primary that made it, or 0
	allowed   time.Duration // so long it may take, whatever its deadlines
}

func newCommitHistory() commitHistory {
	return commitHistory{
		made: map[uint64]*origin{}, slowest: map[vsr.View]time.Duration{},
		newest: map[*process]*origin{}, overran: map[*process]overrun{}, outside: map[*process]vsr.View{},
		vouched: map[*process]vsr.Stamp{}, members: map[uint64]*process{}, ballots: map[vsr.View][]ballot{},
	}
}

// noteProposed is vsr.Config.Proposing.
func (m *machine) noteProposed(e *vsr.Entry) {
	o := m.w.oracle
	made := &origin{Header: e.Header, at: m.w.now, by: m.process}
	if parent := o.made[e.Parent]; e.Kind == vsr.KindRoster {
		made.roster = new(e.Roster())
	} else if parent != nil {
		made.roster = parent.roster
	}
	usual := min(2*o.slowest[e.View], 4*time.Second)
	if last := o.overran[m.process]; m.w.now-last.at < time.Minute {
		usual = max(usual, last.allowed)
	}
	made.allowed = cmp.Or(m.w.plan.VSR.Suspect, 150*ms) + usual
	o.made[e.Sum], o.newest[m.process] = made, made
	if !m.superseded() {
		m.checkExcuses(e, o.made[e.Parent])
	}
	if last := o.made[e.Parent]; last != nil && last.View != e.View && !m.abandoned {
		m.checkInheritance(e.View, last)
	}
}

// noteStored follows each entry that a disk takes.
func (m *machine) noteStored(e *vsr.Entry) {
	if made := m.w.oracle.made[e.Sum]; made != nil {
		made.timed = broker.Deadline(e) != 0
	}
}

// noteCommitted is vsr.Config.Committing.
func (m *machine) noteCommitted(through vsr.Header) {
	o := m.w.oracle
	o.vouched[m.process] = through.Stamp()
	for e := o.made[through.Sum]; e != nil && e.View == through.View && e.committed == 0; e = o.made[e.Parent] {
		e.committed = m.w.now
		o.slowest[e.View] = max(o.slowest[e.View], m.w.now-e.at)
	}
}

// noteOverrun follows a candidate's invitation. Two overruns are in quick succession if the second entry was made
// within about the time of an election after the first overrun. The oracle takes that to be 2 s and four commits at most.
func (m *machine) noteOverrun() {
	o := m.w.oracle
	last, next := o.overran[m.process], overrun{count: m.node.Status().Overruns, at: m.w.now}
	if next.count == last.count {
		return
	}
	var late *origin // its oldest entry that is not committed
	for e := o.newest[m.process]; e != nil && e.committed == 0 && (late == nil || e.View == late.View); e = o.made[e.Parent] {
		late = e
	}
	if last.count > 0 && late != nil && late.at-last.at < 2*time.Second+4*o.slowest[late.View] {
		next.allowed = min(2*(m.w.now-late.at), max(4*time.Second, 2*last.allowed))
	}
	o.overran[m.process] = next
}

func (m *machine) noteVote(vote *vsr.Vote) {
	if m.node.Status().Member {
		m.w.oracle.members[vote.Boot] = m.process
	}
}

// noteInvite stands for the candidate's own vote, which it casts as it first invites, and sends to nobody.
func (m *machine) noteInvite(invite *vsr.Invite) {
	if !m.node.Status().Member {
		m.w.oracle.outside[m.process] = invite.View
	}
}

// A ballot is a member's vote.
type ballot struct {
	from   int
	run    *process
	roster vsr.Roster
}

func (o *oracle) hearVote(from int, vote *vsr.Vote) {
	if run := o.members[vote.Boot]; run != nil && !slices.ContainsFunc(o.ballots[vote.View], func(b ballot) bool { return b.run == run }) {
		o.ballots[vote.View] = append(o.ballots[vote.View], ballot{from, run, vote.Roster})
	}
}

// voters returns the runs that voted for a view. One that is fenced, or that a cold start has left out, takes itself for a member, but is none.
// The candidate's own vote is sent to nobody, so its roster is that of the last entry of its log.
func (o *oracle) voters(view vsr.View, last *origin) (runs []*process) {
	for _, b := range o.ballots[view] {
		var newest vsr.Incarnation
		if last.roster != nil {
			newest = last.roster[b.from]
		}
		for _, other := range o.ballots[view] {
			if run := other.roster[b.from]; newest.Since.Before(run.Since) {
				newest = run
			}
		}
		if newest.Since == (vsr.Stamp{}) || newest.Boot != 0 {
			runs = append(runs, b.run)
		}
	}
	return runs
}

// checkInheritance requires a new view not to begin with an entry that has a deadline, if its voters knew that it was never committed.
func (m *machine) checkInheritance(view vsr.View, last *origin) {
	o := m.w.oracle
	voters := o.voters(view, last)
	if o.outside[m.process] != view {
		voters = append(voters, m.process)
	}
	for e := last; e != nil && e.View == last.View && e.committed == 0; e = o.made[e.Parent] {
		witnesses := 0
		for _, run := range voters {
			if vouched, any := o.vouched[run]; any && vouched.Before(e.Stamp()) {
				if witnesses++; e.timed && (run == e.by || witnesses > m.size()/2) {
					m.w.failf("view %d kept op %d, which has a deadline, though its voters knew that it was never committed", view, e.Op)
				}
			}
		}
	}
}

// checkCommitTime judges when a write was committed, if the primary that ordered it did that.
func (o *oracle) checkCommitTime(made *origin, wr *write, slack time.Duration) {
	switch {
	case made.committed == 0:
		if o.w.now > wr.due+slack {
			o.w.count("write: inherited, and committed late", 1)
		}
	case made.committed > max(wr.due, made.at+made.allowed)+slack,
		made.committed > wr.due+wire.MaxGrace+slack:
		o.w.failf("write %d was due at %v, and its entry of %v was committed at %v", wr.index, wr.due, made.at, made.committed)
	}
}
