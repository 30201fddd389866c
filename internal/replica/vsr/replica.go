// Package vsr is Viewstamped Replication for disks that may come back empty,
// old or damaged. It does no I/O: a Host carries its messages and runs its slow
// work, so the server and the simulator drive the same code.
//
// Three rules keep committed entries. A view's primary holds a log at least as
// new as a quorum's, and commits nothing before its own opening entry. A backup
// gives up an entry only for a different one from a newer primary. A replica
// that starts neither votes nor acknowledges until the log has admitted this
// very run of it, unless all replicas vote. docs/internals/replication.md has the argument.
package vsr

import (
	"errors"
	"fmt"
	"time"
)

// mode is a replica's part in its current view.
type mode uint8

const (
	waiting   mode = iota // it has not heard from the view's primary, or was that primary
	following             // it takes entries from the view's primary
	standing              // it is collecting votes
	leading
)

// A Replica is one member of a cluster. One goroutine owns it.
type Replica struct {
	cfg     Config
	host    Host
	disk    Disk
	machine Machine
	health  Health
	err     error
	now     time.Duration
	began   time.Duration

	meta  Meta // the disk may be behind: see writer.saved
	mode  mode
	boot  uint64
	since Stamp // the entry that admitted this run; zero until it is a member
	// lastAdmitted is the boot id of this process that a committed entry last named.
	lastAdmitted uint64
	inherited    View // the last view that this replica began because the primary handed over to it
	leave        Runs // from StartWithout

	// vouched is the last entry that this process has acknowledged or committed, in a view whose opening it held.
	vouched Stamp
	overrun overrun

	succession succession

	log    tail
	commit Op
	roster Roster // of the committed log, as far as this run has seen it

	peers     peerTable
	paths     paths
	entrySize entrySize

	asideUntil time.Duration // see StepAside

	pulse     pulse
	election  election
	work      workClock
	fencer    fencer
	primary   primary
	backup    backup
	copies    copies
	prover    prover
	writer    writer
	applier   applier
	saver     saver
	retention retention
	room      room
	transfer  transfer
	scrubber  scrubber
	repair    repair
	retrier   retrier
	digests   digests
	checked   checked
	counts    Counts
}

// New returns a replica that starts from what its disk held. Check Err.
func New(cfg Config, host Host, disk Disk, machine Machine, health Health, found Recovered) *Replica {
	r := &Replica{cfg: cfg.withDefaults(), host: host, disk: disk, machine: machine, health: health, now: host.Now()}
	r.boot, r.entrySize.bytes = host.Random(), HeaderSize
	r.meta = found.Meta
	r.meta.View = max(r.meta.View, found.Head.View)
	r.meta.Whole = r.meta.Whole && !found.Damaged
	r.commit = max(found.Head.Commit, found.Checkpoint.Op)
	r.writer = writer{saved: found.Meta, written: found.Head.Op, synced: found.Head.Op}
	r.saver.current, r.saver.previous = found.Checkpoint.Op, found.Checkpoint.Op
	r.pulse.ticked, r.election.governed = r.now, r.now
	r.began, r.work.counted = r.now, r.now
	r.retrier.postpone(&r.cfg, r.now)
	if !r.enterLineup() {
		return r
	}
	if err := r.loadTail(found); err != nil {
		if errors.Is(err, ErrMissing) && disk.Unreadable() {
			err = fmt.Errorf("after a read error, %w: %w", err, ErrReopen)
		}
		r.stop(fmt.Errorf("read the end of the log: %w", err))
		return r
	}
	r.commitInherited()
	r.loadCheckpoint(found.Checkpoint)
	return r
}

// Err returns why the replica has stopped, or nil. A stopped replica does
// nothing more, and its process should exit.
func (r *Replica) Err() error { return r.err }

func (r *Replica) stop(err error) {
	if r.err == nil {
		r.err, r.mode, r.since = err, waiting, Stamp{}
	}
}

// Tick moves the timers. Call it every few milliseconds.
func (r *Replica) Tick() {
	if r.enter() {
		r.watchClock()
		r.pulse.rest.tick(r)
		r.watchQuorum()
		r.watchWork()
		r.watchFences()
		r.watchPaths()
		r.watchCandidacy()
		r.mendHistory()
		r.scrub()
		r.retryUnreadable()
		r.tryDisk()
		r.release()
		r.applier.rested = true
		r.proceed()
	}
}

// Step handles a message from another replica.
func (r *Replica) Step(from int, m Message) {
	if from < 0 || from == r.cfg.Index || !r.enter() || !r.Knows(from) {
		return
	}
	if m.Channel() == ChannelLog {
		r.paths.deliver(from, r.now)
	}
	switch m := m.(type) {
	case *Probe:
		return // the next tick judges it
	case *Beat:
		r.onBeat(from, m)
	case *Reminder:
		r.onReminder(m)
	case *Invite:
		r.onInvite(from, m)
	case *Vote:
		r.onVote(from, m)
	case *TakeOver:
		r.onTakeOver(m)
	case *Rejoin:
		r.onRejoin(from, m)
	case *Prepare:
		r.onPrepare(m)
	case *Outline:
		r.onOutline(m)
	case *Lacks:
		r.onLacks(from, m)
	case *Ack:
		r.onAck(from, m.View, m.Boot, m.Op)
	case *Fetch:
		r.onFetch(from, m)
	case *Fetched:
		if m.Repair {
			r.onRepair(from, m)
		} else {
			r.onFetched(from, m)
		}
	case *FetchChunk:
		r.onFetchChunk(from, m)
	case *FetchedChunk:
		r.onChunk(from, m)
	}
	r.proceed()
}

// enter begins an event, and reports whether the replica still runs.
func (r *Replica) enter() bool {
	r.now = r.host.Now()
	return r.err == nil
}

// proceed ends every event: it starts whatever the new state allows. No handler
// needs to know what its change sets off.
func (r *Replica) proceed() {
	for _, step := range proceedSteps {
		if r.err != nil {
			return
		}
		step(r)
	}
}

var proceedSteps []func(*Replica)

func init() {
	proceedSteps = []func(*Replica){
		(*Replica).reachFork, (*Replica).checkMembership, (*Replica).considerStanding, (*Replica).campaign,
		(*Replica).advanceCommit, (*Replica).handOver, (*Replica).fillOutlines, (*Replica).catchUp, (*Replica).advanceTransfer,
		(*Replica).acknowledge, (*Replica).flush, (*Replica).apply, (*Replica).saveCheckpoint,
		(*Replica).evict, (*Replica).beat, (*Replica).checkInvariants,
	}
}

// run does work on a lane. An error stops the replica, unless it is ErrMissing
// and missing is set to handle it.
func (r *Replica) run(lane Lane, what string, work func() error, done, missing func()) {
	var err error
	r.host.Run(lane, func() { err = work() }, func() {
		switch {
		case !r.enter():
		case err == nil:
			done()
		case missing != nil && errors.Is(err, ErrMissing):
			missing()
		default:
			r.stop(fmt.Errorf("%s: %w", what, err))
		}
		r.proceed()
	})
}

// enterView moves to a later view, in which nothing is known yet.
func (r *Replica) enterView(v View) {
	r.meta.View, r.meta.Unused, r.mode = v, false, waiting
	r.backup = backup{match: r.commit, patience: r.now + r.timeout()}
	r.election.invite, r.election.agreed = nil, false
	r.reconsiderTransfer()
}

// viewSaved reports whether the replica may speak in its view.
func (r *Replica) viewSaved() bool { return r.writer.saved.View == r.meta.View }

// commitThrough records that the log is committed through op.
func (r *Replica) commitThrough(op Op) {
	r.assert(op <= r.log.head().Op, "only an entry that is held is committed")
	for ; r.commit < op; r.commit++ {
		e := &r.log.at(r.commit + 1).Entry
		if r.cfg.isInherited(&e.Header) {
			continue // its rosters are of other replicas
		}
		r.roster.absorb(e)
		if e.Kind == KindRoster && r.roster[r.cfg.Index].Boot == r.boot {
			r.lastAdmitted, r.leave = r.boot, Runs{}
		}
	}
}

// logRoster returns the newest incarnations in the log, committed or not.
func (r *Replica) logRoster() Roster {
	roster := r.roster
	if r.log.lastRoster > r.commit {
		for op := r.commit + 1; op <= r.log.head().Op; op++ {
			if e := &r.log.at(op).Entry; !r.cfg.isInherited(&e.Header) {
				roster.absorb(e)
			}
		}
	}
	return roster
}

func (r *Replica) broadcast(m Message) {
	for i := range r.cfg.Replicas {
		if i != r.cfg.Index {
			r.host.Send(i, m)
		}
	}
}
