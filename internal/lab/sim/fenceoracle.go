package sim

import (
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// fenceHistory is what the oracle knows of fences. It holds each message and entry to the rules in vsr/fence.go and vsr/absence.go.
type fenceHistory struct {
	invites   map[vsr.View]*vsr.Invite
	unsavedIn map[vsr.View]bool    // a replica voted for the view, and had not saved it
	excusedIn map[vsr.View]vsr.Set // by any entry of the view
	fences    map[vsr.Stamp]vsr.Set
	admitted  map[uint64]vsr.Stamp      // the first entry that named a run
	votedFor  map[*machine]*vsr.Recalls // since its disk was last bad

	last         vsr.Header                 // committed
	admittedLast [vsr.MaxReplicas]vsr.Stamp // or had its excuse ended otherwise; committed or not
}

func newFenceHistory() fenceHistory {
	return fenceHistory{
		invites: map[vsr.View]*vsr.Invite{}, unsavedIn: map[vsr.View]bool{}, excusedIn: map[vsr.View]vsr.Set{},
		fences: map[vsr.Stamp]vsr.Set{}, admitted: map[uint64]vsr.Stamp{}, votedFor: map[*machine]*vsr.Recalls{},
	}
}

// leftOutBy returns the replicas of which an invitation to a cold start names no run.
func (m *machine) leftOutBy(invite *vsr.Invite) (s vsr.Set) {
	for i := range m.size() {
		if invite != nil && invite.Cold && invite.Boots[i] == 0 {
			s |= 1 << i
		}
	}
	return s
}

// checkFenceRules sees each message that the machine sends.
func (m *machine) checkFenceRules(message vsr.Message) {
	w, h := m.w, &m.w.oracle.fenceHistory
	switch message := message.(type) {
	case *vsr.Invite:
		h.invites[message.View] = message
		m.checkColdVote(message)
	case *vsr.Vote:
		if m.savedView < message.View {
			h.unsavedIn[message.View] = true
		} else if invite := h.invites[message.View]; invite != nil {
			m.checkColdVote(invite)
		}
	case *vsr.Rejoin:
		if first, named := h.admitted[message.Boot]; named && h.fences[message.Previous].Has(m.index) && first.Before(message.Previous) {
			w.failf("P9: replica %d asks to end the fence at %v with a run that was admitted before it, at %v", m.index, message.Previous, first)
		}
	}
}

// checkColdVote requires that a voter has saved whom the start names, and accepts no excuse that an earlier vote has put in doubt.
func (m *machine) checkColdVote(invite *vsr.Invite) {
	w, h := m.w, &m.w.oracle.fenceHistory
	if !invite.Cold {
		return
	}
	if m.bad || h.votedFor[m] == nil {
		h.votedFor[m] = new(vsr.Recalls)
	}
	recalled := h.votedFor[m]
	for i := range m.size() {
		switch {
		case invite.Boots[i] != 0:
			recalled[i] = invite.View
			if m.savedRecalls[i] < invite.View {
				w.failf("P9: replica %d voted in view %d, and has not saved that this takes replica %d back", m.index, invite.View, i)
			}
		case invite.ExcusedIn == 0:
		case invite.ExcusedIn.Lineup() != m.lineupNumber():
			w.failf("P9: view %d goes without replica %d on the word of another lineup", invite.View, i)
		case recalled[i] > invite.ExcusedIn:
			w.failf("P9: replica %d accepts an excuse of view %d for replica %d, which it took back in view %d", m.index, invite.ExcusedIn, i, recalled[i])
		case !h.excusedIn[invite.ExcusedIn].Has(i) && w.oracle.lost == nil:
			w.failf("P9: view %d goes without replica %d, which no entry of view %d excuses", invite.View, i, invite.ExcusedIn)
		}
	}
}

// checkExcuses sees an entry as it first leaves its primary. The entry before it may be unknown.
func (m *machine) checkExcuses(e *vsr.Entry, parent *origin) {
	w, h := m.w, &m.w.oracle.fenceHistory
	h.excusedIn[e.View] |= e.Excused
	if !wire.Format(e.Format).Has(rule.Fences) && (e.Fenced || e.Excused != 0) {
		w.failf("op %d of view %d has a fence, which release 0.6.0 could not read", e.Op, e.View)
	}
	if e.Kind != vsr.KindRoster {
		if parent != nil && parent.View == e.View && (e.Excused != parent.Excused || parent.Fenced && !e.Fenced) {
			w.failf("P9: op %d of view %d has no roster, and changes who is fenced or excused", e.Op, e.View)
		}
		return
	}
	roster, inherited := e.Roster(), e.Excused
	if parent != nil {
		inherited = parent.Excused
	}
	if parent != nil && parent.View.Lineup() != e.View.Lineup() {
		inherited = 0
	}
	if own := roster[m.index]; own.Cold && own.Since == e.Stamp() {
		inherited = m.checkColdOpening(e, parent)
	}
	for i, run := range roster[:m.size()] {
		_, named := h.admitted[run.Boot]
		switch {
		case run.Boot == 0:
			h.fences[run.Since] |= 1 << i
		case !named:
			h.admitted[run.Boot] = run.Since
			if h.admittedLast[i].Before(run.Since) {
				h.admittedLast[i] = run.Since
			}
		}
		switch {
		case !e.Excused.Has(i):
		case run.Boot != 0 || !e.Fenced:
			w.failf("P9: op %d of view %d excuses replica %d, which it does not fence", e.Op, e.View, i)
		case !inherited.Has(i) && run.Since.Op > e.Commit:
			w.failf("P9: op %d of view %d excuses replica %d, whose fence at op %d is not committed", e.Op, e.View, i, run.Since.Op)
		}
		if run.Boot == 0 && !run.Cold && run.Since == e.Stamp() {
			w.count("fence: made", 1)
		}
		if run.Boot != 0 && inherited.Has(i) {
			w.count("fence: lifted", 1)
		}
	}
}

// checkColdOpening returns the replicas that a cold start has left out on an excuse.
func (m *machine) checkColdOpening(e *vsr.Entry, parent *origin) vsr.Set {
	w, h := m.w, &m.w.oracle.fenceHistory
	invite := h.invites[e.View]
	if h.unsavedIn[e.View] && parent != nil && parent.Fenced && parent.View.Lineup() == e.View.Lineup() {
		w.failf("P9: view %d opens on an unsaved vote, while a fence stands", e.View)
	}
	if invite == nil || invite.ExcusedIn == 0 {
		for i := range m.size() { // an operator's start ends the excuses of those that it leaves out too
			if h.admittedLast[i].Before(e.Stamp()) {
				h.admittedLast[i] = e.Stamp()
			}
		}
		return 0
	}
	excused, empty := m.leftOutBy(invite), 0
	w.count("fence: cold start on an excuse", 1)
	for _, other := range m.peers() {
		if other.borrowed && !excused.Has(other.index) {
			empty++
		}
		if other.bad && !excused.Has(other.index) {
			w.count("fence: bad disk in a start on an excuse", 1)
		}
	}
	for _, other := range m.peers() {
		other.mayKeepDisk = other.mayKeepDisk || other.borrowed && empty <= m.size()/2
	}
	return excused
}

// checkQuorumOfUnexcused requires that an entry which its own primary commits is on a majority without the replicas that were excused until then.
func (o *oracle) checkQuorumOfUnexcused(e *vsr.Entry) {
	before := o.last
	o.last = e.Header
	if made := o.made[e.Sum]; made == nil || made.committed == 0 || before.View != e.View {
		return
	}
	holders := 0
	for _, m := range o.w.machines {
		if m.synced[e.Sum] && !before.Excused.Has(m.index) {
			holders++
		}
	}
	if holders <= len(o.w.machines)/2 {
		o.w.failf("P9: op %d was committed when only %d replicas that are not excused had synced it", e.Op, holders)
	}
}
