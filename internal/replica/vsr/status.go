package vsr

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The states that a replica reports.
const (
	StateNormal     = "normal"      // it serves, under a working primary
	StateViewChange = "view_change" // it has rejoined, and has no working primary
	StateRecovering = "recovering"  // it has yet to rejoin, or to catch up with its rejoining
	StateStopped    = "stopped"
)

// Counts are totals since the replica started.
type Counts struct {
	ViewsOpened, ColdStarts                  uint64
	CandidaciesLost, Resignations, Handovers uint64
	VotesDiscarded, Rejoins, Truncations     uint64
	CatchUps, Transfers                      uint64
	Repairs, Checkpoints                     uint64
	// Fences are the replicas that it has fenced as the primary.
	Fences uint64
	// Forgotten are the runs that it has ended because its memory had been put back.
	Forgotten uint64
	// Postponed are the checkpoints that did not begin when they fell due.
	Postponed uint64
	// Overruns are the views that it left because an entry had missed its deadline, and Dropped the entries that it gave up for one.
	Overruns, Dropped uint64
	// SetAside are the entries that it saved outside the log when it gave them up after a cold start.
	SetAside uint64
	// DamageRepairs are the Repairs that did not follow a received checkpoint.
	DamageRepairs uint64
	// Resends are requests for entries that were late, and Detours the times that an entry went to one backup through another.
	Resends, Detours uint64
	// Outlines are entries that it put together from edges' copies, and WrongCopies those that came out wrong.
	Outlines, WrongCopies uint64
}

// Status describes a replica for operators and for its host.
type Status struct {
	State   string
	View    View
	Primary int    // -1 while none is known to work
	Run     uint64 // its boot id
	Member  bool
	Whole   bool // its disk is known to lack nothing that it should hold
	// Unchecked is how many bytes of log it has yet to verify, if nothing else keeps its disk from being whole.
	Unchecked int64

	Head, Synced, Commit, Applied, Checkpoint, Keep Op

	// LastNumber is the highest commit number that its log uses, committed or not, and CommitNumber the highest that it knows to be committed.
	LastNumber, CommitNumber wire.Commit

	Writing time.Duration // how long the running write to the log has taken
	Unheard time.Duration // how long a backup has had no beat from Primary

	Reason  string // why the state is not normal, or nothing is committed
	Waiting []int  // the replicas whose return would end that
	// Excused are the replicas that a cold start need not wait for, by the newest log in reach.
	Excused Set
	// Hinderers are those that could not vote with it, and itself if its disk hangs.
	Hinderers Set
	// Joiners are those that it knows to be admitted, and that will count once they have copied the log.
	Joiners Set
	// Damaged says that a cold start counts its disk as a bad one.
	Damaged bool
	// Inheriting says that it is a new lineup's replica, and has yet to copy the rest of the earlier one's log.
	Inheriting bool
	Peers      []PeerStatus
	Counts
}

// PeerStatus is what a replica knows of another. Its own entry is zero.
type PeerStatus struct {
	Live, Member, Differs, Stalled bool
	View                           View
	Commit                         Op
	// Idle is for how long the group has worked and it has not, since this process started. Away is the last part of that, in which nobody heard it.
	Idle, Away time.Duration
}

// Status describes the replica.
func (r *Replica) Status() Status {
	s := Status{
		View: r.meta.View, Primary: -1, Run: r.boot, Member: r.member(), Counts: r.counts, LastNumber: r.log.head().Last,
		Inheriting: r.awaitsFork() && r.log.head().Op > 0,
		Head:       r.log.head().Op, Synced: r.writer.synced, Commit: r.commit, Applied: r.applier.finished,
		Checkpoint: r.saver.current, Keep: r.meta.Keep, Peers: make([]PeerStatus, r.cfg.Replicas), Excused: r.excuses(), Joiners: r.joiners(),
	}
	for i := range s.Peers {
		p := &r.peers[i]
		s.Peers[i] = PeerStatus{r.live(i), p.Member, r.digests.differs[i], p.Stalled, p.View, p.Commit, r.work.idle[i], r.work.away[i]}
	}
	if s.Hinderers, s.Damaged = r.hinderers(0), !r.countsAsWhole(); r.diskStalled() {
		s.Hinderers |= 1 << r.cfg.Index
	}
	if r.now-r.began < r.timeout() { // it has had no time to hear the others, and would seem to return their blame
		s.Hinderers &= 1 << r.cfg.Index
	}
	if r.err == nil {
		s.CommitNumber = r.log.header(r.commit).Last
	}
	if r.writer.busy {
		s.Writing = r.now - r.writer.started
	}
	if r.hasPrimary() {
		s.Primary = r.cfg.primaryOf(r.meta.View)
		if s.Primary != r.cfg.Index {
			s.Unheard = r.now - r.peers[s.Primary].heard
		}
	}
	first, last, hole := r.hole()
	_, _, lacking := r.holeFrom(r.keep())
	s.State, s.Whole = StateRecovering, r.writer.saved.Whole && !lacking && !r.needsNewCheckpoint()
	if s.Whole && r.cfg.Unchecked != nil {
		s.Unchecked = r.cfg.Unchecked()
		s.Whole = s.Unchecked == 0
	}
	switch {
	case r.err != nil:
		s.State, s.Reason = StateStopped, r.err.Error()
	case s.Primary < 0:
		if r.member() {
			s.State = StateViewChange
		}
		s.Reason, s.Waiting = r.stallReason()
	case (r.stuck() || s.Hinderers.Has(s.Primary) && r.viewIsBarren()) && s.Hinderers&^s.Excused != 0 && r.lacksMembers(s.Hinderers):
		if s.Waiting = (s.Hinderers &^ s.Excused).List(); r.Serving() {
			s.State = StateNormal
		}
		s.Reason = "the primary commits nothing, since too few of the replicas that count can store entries"
	case r.Serving():
		s.State = StateNormal
	case (r.waitsForRoom() || hole && r.historyWaitsForRoom()) && !r.transfer.active:
		s.Reason = "its disk has no room for the retained log: release records, free space or raise disk_budget"
	case r.transfer.active:
		s.Reason = fmt.Sprintf("fetching a checkpoint: %d of %d bytes", r.transfer.offset, r.transfer.size)
	case hole:
		s.Reason = fmt.Sprintf("fetching retained entries %d to %d", first, last)
	case r.member():
		s.Reason = "applying the log"
	default:
		s.Reason = "catching up and waiting for a quorum of others to admit it"
	}
	if r.err == nil && r.keepsUnreadable() {
		s.Reason = fmt.Sprintf("its disk gives read errors, so it keeps its files as they are and tries them again, "+
			"until they can be read or %d other replicas with whole disks are in reach, and have the whole log among them", r.cfg.quorum())
	}
	return s
}

// viewIsBarren reports whether the view's primary has yet to commit anything, as far as this replica has heard.
func (r *Replica) viewIsBarren() bool {
	return r.backup.commit <= r.commit && r.log.header(r.commit).View < r.meta.View
}

// lacksMembers reports whether the members that do not hinder are no quorum, or a cold start would add to them. If not, their disks may be full.
func (r *Replica) lacksMembers(hinderers Set) bool {
	members := r.voters() &^ hinderers
	return members.Len() < r.cfg.quorum() || (members|hinderers).Len() < r.cfg.Replicas
}

// stallReason says what a replica without a primary is waiting for.
func (r *Replica) stallReason() (reason string, absent []int) {
	members := (r.voters() &^ r.hinderers(0)).Len()
	absent = (r.hinderers(0) &^ r.absence().all).List()
	switch _, _, damaged := r.electorate(); {
	case members >= r.cfg.quorum():
		return "choosing a primary", nil
	case damaged >= r.cfg.quorum() && r.cfg.Lineup > 0 && r.log.head().Op > 0 && r.meta.View == r.cfg.Lineup.FirstView():
		return fmt.Sprintf("%d of %d new replicas have yet to copy the whole log from the replicas that they take over from", damaged, r.cfg.Replicas), absent
	case damaged >= r.cfg.quorum():
		return fmt.Sprintf("%d of %d disks are empty or damaged, so acknowledged writes may be lost; "+
			"the cluster will not start by itself", damaged, r.cfg.Replicas), absent
	case len(absent) > 0:
		all := fmt.Sprintf("all %d replicas", r.cfg.Replicas)
		if r.excuses() != 0 {
			all = "all replicas that are not excused"
		}
		return fmt.Sprintf("only %d replicas in reach kept running or rejoined; a view needs %d of those, "+
			"or %s", members, r.cfg.quorum(), all), absent
	}
	return "all replicas are choosing the newest log", nil
}

// Report returns what ChooseRemedy needs of a replica that answers.
func (s *Status) Report() Report {
	report := Report{
		Answers: true, Serves: s.State == StateNormal && len(s.Waiting) == 0, Waits: len(s.Waiting) > 0, Lacks: !s.Whole && s.Unchecked == 0,
		Damaged: s.Damaged, Inheriting: s.Inheriting, Hinderers: s.Hinderers, Excused: s.Excused, Joiners: s.Joiners, LastNumber: s.LastNumber,
	}
	if s.Whole {
		report.HoldsAll = s.CommitNumber
	}
	return report
}
