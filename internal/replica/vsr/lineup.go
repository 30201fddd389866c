package vsr

import "fmt"

// A lineup is one set of replicas, whose size never changes. A group gets other replicas through a fork:
// an entry of the present lineup's log, after which the next lineup goes on with its own copy of that log.
//
// Until then the new replicas hold only what the old ones have committed, and have no vote. The fork is their
// first roster. An ordinary election follows it, or a cold start if too few of the runs that it names are left.
// model/rejoin.pml checks these rules with FORK set.

// A Lineup numbers the sets of replicas that a group has had or planned, from 0.
type Lineup uint16

// MaxLineup keeps every view below 2^53, which JSON readers can hold.
const MaxLineup Lineup = 511

// lineupShift leaves each lineup room for views that are dates in milliseconds.
const lineupShift = 44

// FirstView is below every view of the lineup that has a primary, and above all views of earlier lineups.
func (l Lineup) FirstView() View { return View(l) << lineupShift }

// Lineup returns the lineup whose view this is.
func (v View) Lineup() Lineup { return Lineup(v >> lineupShift) }

// A Fork is what the entry that begins a lineup says of its replicas.
type Fork struct {
	Op      Op
	Runs    Runs                // only these are members
	Folders [MaxReplicas]uint64 // only these are whole: see Meta.Folder
}

// succession is a replica's place between the lineups before and after its own.
type succession struct {
	fork     Fork // from Begin
	reached  bool // the log on disk has ended in that entry
	keepsLog bool // see KeepLog
}

// enterLineup is part of New. It reports whether the disk is of this replica's lineup, and of its size.
func (r *Replica) enterLineup() bool {
	if had := r.meta.View.Lineup(); had > r.cfg.Lineup || had < r.cfg.Lineup && r.writer.saved.View != 0 {
		r.stop(fmt.Errorf("the data folder is of lineup %d of its group, and this replica is of lineup %d: start it on an empty one", had, r.cfg.Lineup))
		return false
	}
	if r.meta.View < r.cfg.Lineup.FirstView() {
		r.meta.View, r.meta.Whole = r.cfg.Lineup.FirstView(), false
	}
	if r.cfg.Lineup > 0 && r.meta.Folder == 0 {
		r.meta.Folder = r.host.Random()
	}
	if r.cfg.Lineup > 0 && !r.meta.Whole {
		r.meta.Replicas = 0 // the store may have taken it from a roster of an earlier lineup
	}
	return r.fits(r.meta.Replicas)
}

// isInherited reports whether an earlier lineup made an entry. A replica holds such an entry only if it is committed.
func (c *Config) isInherited(h *Header) bool { return h.View.Lineup() < c.Lineup }

// commitInherited is part of New.
func (r *Replica) commitInherited() {
	for r.log.holds(r.commit+1) && r.cfg.isInherited(r.log.header(r.commit+1)) {
		r.commit++
	}
	r.backup.match = r.commit
}

// Inherit adds committed entries to the log of a replica that has no primary to get them from, and no vote.
// It takes as many as follow its log and fit its pipeline, and returns its last entry.
func (r *Replica) Inherit(entries []Entry) Header {
	if !r.enter() {
		return r.Head()
	}
	for _, e := range entries {
		head := r.log.head()
		if e.Op <= head.Op {
			continue
		}
		outside := !r.member() && (r.mode == waiting || r.cfg.isInherited(&e.Header))
		if !outside || r.transfer.active || r.backlogged() || e.Op != head.Op+1 || e.Parent != head.Sum {
			break
		}
		r.meta.View = max(r.meta.View, e.View)
		r.log.push(e, nil)
		r.room.take(int64(e.Size()), 1)
		r.backup.match = e.Op
		r.commitThrough(e.Op)
	}
	r.proceed()
	return r.Head()
}

// Identity returns what a fork must name to make this run a member, and this folder whole. The folder is 0 until that is saved.
func (r *Replica) Identity() (run, folder uint64) { return r.boot, r.writer.saved.Folder }

// Begin tells the replica of the committed fork that begins its lineup.
func (r *Replica) Begin(f Fork) {
	if r.enter() && r.succession.fork != f {
		r.succession.fork = f
		r.proceed()
	}
}

// reachFork takes the fork as the first roster, once it is on disk. A log that goes on beyond it has later ones.
func (r *Replica) reachFork() {
	s, head := &r.succession, r.log.head()
	if s.fork.Op != 0 && head.Op > s.fork.Op && !r.meta.Whole {
		r.trustFolder() // a primary has taken it past the fork: see BeginLate
	}
	if s.reached || s.fork.Op == 0 || head.Op != s.fork.Op || r.writer.synced < head.Op || !r.holdsRetainedLog() {
		return
	}
	s.reached, r.election.governed = true, r.now
	var first Roster
	for i := range r.cfg.Replicas {
		first[i] = Incarnation{Boot: s.fork.Runs[i], Since: head.Stamp()}
	}
	r.roster.merge(&first)
	r.trustFolder()
	if r.roster[r.cfg.Index] == first[r.cfg.Index] && s.fork.Runs[r.cfg.Index] == r.boot {
		r.lastAdmitted = r.boot
		r.join(head.Stamp())
	}
}

// BeginLate is Begin for a replica that has not reached the fork, and has heard of it from a peer that has had a primary.
// The old replicas may have retired by then. A folder that the fork names has lost nothing, and a cold start may need it to say so.
func (r *Replica) BeginLate(f Fork) {
	if r.enter() {
		r.succession.fork = f
		r.trustFolder()
		r.proceed()
	}
}

func (r *Replica) trustFolder() {
	if r.succession.fork.Folders[r.cfg.Index] == r.meta.Folder {
		r.meta.Whole, r.meta.Replicas = true, r.cfg.Replicas
	}
}

// awaitsFork reports whether the replica must not stand, since its log may end before the fork.
func (r *Replica) awaitsFork() bool { return r.cfg.isInherited(r.log.head()) && !r.succession.reached }

// KeepLog says whether another lineup may still need this replica's log through a fork. Meanwhile it writes
// no checkpoint, so that log stays fit to be copied, and for a salvage.
func (r *Replica) KeepLog(keep bool) { r.succession.keepsLog = keep }
