package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Each edge gives each replica the volume.Lock that comes from its ticket key. So a new replica gets it from the first edge that connects.
// The primary locks every label that it logs, and locks anew any whose lock no connected edge gives.

const (
	// maxArchiveLocks bounds those that a replica keeps, beside the ones that its volumes or its links have.
	maxArchiveLocks = 16
	relockPeriod    = 500 * time.Millisecond
	// lockPatience is for so many of those periods, in which an edge with a lock that the primary lacks may yet connect.
	lockPatience = 6
)

var errNoLock = errors.New("no edge has connected to the primary, which needs one to lock the archive's keys")

// archiveLocks is guarded by the node's lock. The slices are replaced, and never changed.
type archiveLocks struct {
	known  volume.Locks // the newest last
	byLink map[*conn]volume.Lock
}

// given returns those that connected edges give, the newest last.
func (a *archiveLocks) given() volume.Locks {
	given := map[volume.Lock]bool{}
	for _, lock := range a.byLink {
		given[lock] = true
	}
	return slices.DeleteFunc(slices.Clone(a.known), func(lock volume.Lock) bool { return !given[lock] })
}

// loadArchiveLocks comes before the node runs.
func (s *server) loadArchiveLocks() {
	known, err := config.ReadArchiveLocks(s.config.Dir)
	if err != nil {
		s.log.Warn("cannot read the locks of the archive's keys, so an edge must give them", "error", err)
	}
	s.archiveLocks = archiveLocks{known, map[*conn]volume.Lock{}}
	s.node.UseArchiveLocks(known)
}

// takeArchiveLock takes an edge's frame.
func (s *server) takeArchiveLock(c *conn, frame wire.Frame) error {
	if len(frame.Body()) != len(volume.Lock{}) {
		return fmt.Errorf("%w: an archive's lock of %d bytes", wire.ErrMalformed, len(frame.Body()))
	}
	a, lock := &s.archiveLocks, volume.Lock(frame.Body())
	s.enter(func() {
		if a.byLink[c] = lock; slices.Contains(a.known, lock) {
			return
		}
		used, given, surplus := s.node.Archive().Locks(), a.given(), len(a.known)+1-maxArchiveLocks
		a.known = append(slices.DeleteFunc(slices.Clone(a.known), func(old volume.Lock) bool {
			surplus--
			return surplus >= 0 && !slices.Contains(used, old.ID()) && !slices.Contains(given, old)
		}), lock)
		s.node.UseArchiveLocks(a.known)
	})
	return nil
}

// lockLabels locks some that are about to be logged, unless the log's format is too old for that.
func (s *server) lockLabels(labels []volume.Label) error {
	var known, wanted volume.Locks
	var locks bool
	s.enter(func() {
		known, wanted, locks = s.archiveLocks.known, s.archiveLocks.given(), s.node.Format().Has(rule.LockedVolumes)
	})
	if len(wanted) == 0 {
		wanted = known
	}
	for i, label := range labels {
		switch {
		case !locks && label.Lock != 0:
			return operatorError(wire.ErrMalformed)
		case !locks || label.Head.Key == blocks.Key{}:
		case len(wanted) == 0:
			return operatorError(errNoLock)
		default:
			labels[i] = known.Relock(label, wanted[len(wanted)-1])
		}
	}
	return nil
}

// keepArchiveLocked saves the locks, and at the primary locks the labels anew, until ctx ends.
func (s *server) keepArchiveLocked(ctx context.Context) {
	saved, _ := config.ReadArchiveLocks(s.config.Dir)
	var passedOn volume.LockID // for want of which it has handed over
	var lacking int            // periods
	every(ctx, relockPeriod, func() {
		var known, wanted volume.Locks
		var list archived.List
		var needed bool
		s.enter(func() {
			state := s.node.Archive()
			known, wanted, needed = s.archiveLocks.known, s.archiveLocks.given(), state.Store != "" || len(state.All()) > 0
			if s.node.Format().Has(rule.LockedVolumes) && (backend{s}).check(admin.Change{}) == nil {
				list = state.List
			}
		})
		if !slices.Equal(known, saved) && needed {
			if err := config.SaveArchiveLocks(s.config.Dir, known); err != nil {
				s.warn("cannot store the locks of the archive's keys", "error", err)
			} else {
				saved = known
			}
		}
		var lacked volume.LockID
		if len(wanted) > 0 {
			lacked = s.relock(ctx, list, known, wanted)
		}
		if lacked == 0 {
			lacking = 0
		} else if lacking++; lacking > lockPatience && lacked != passedOn && s.handToNext() {
			passedOn = lacked
		}
	})
}

// handToNext is for a primary that lacks a lock. It does so once for each, so every replica leads in turn until one has that lock.
func (s *server) handToNext() (begun bool) {
	s.enter(func() {
		for i, size := 1, len(s.peers); i < size && !begun; i++ {
			next := (s.config.Index + i) % size
			begun = s.peers[next].routes[vsr.ChannelControl].in != nil && s.node.Handover(next) == nil
		}
	})
	return begun
}

// relock gives up at the first failure, since it is called again. It returns the lock of a proved volume that it cannot unlock, or 0.
func (s *server) relock(ctx context.Context, list archived.List, known, wanted volume.Locks) (lacked volume.LockID) {
	b := backend{s}
	labels, locked := list.Relocked(known, wanted)
	for some := range slices.Chunk(labels, broker.MaxRelocked) {
		if b.commitSoon(ctx, broker.AppendRelock(nil, some)) != nil {
			return 0
		}
	}
	for _, drop := range list.Drops("") { // nobody could prove such a volume, and the disks have its entries
		if slices.ContainsFunc(locked, func(v archived.Volume) bool { return v.Last == drop.Last }) && b.commitSoon(ctx, broker.AppendRelist(nil, &drop)) != nil {
			return 0
		}
	}
	if len(locked) > 0 && archived.Search(list.Proved(), locked[0].Last) < len(list.Proved()) {
		return locked[0].Lock
	}
	return 0
}

// unlockedArchive returns the state of the archive, with the labels unlocked that this replica can unlock.
func (s *server) unlockedArchive() (state broker.Archiving) {
	var known volume.Locks
	s.enter(func() { state, known = s.node.Archive().Archiving, s.archiveLocks.known })
	state.List = state.Unlocked(known)
	return state
}

// archivedVolume returns the proved one that has an entry, with its label unlocked if this replica can unlock that.
func (s *server) archivedVolume(op vsr.Op) (v archived.Volume, found bool) {
	s.enter(func() {
		volumes := s.node.Archive().Proved()
		if at := archived.Search(volumes, op); at < len(volumes) && volumes[at].First <= op {
			v, found = volumes[at], true
			v.Label = s.archiveLocks.known.Unlock(v.Label)
		}
	})
	return v, found
}

// lockTrouble says that this replica cannot unlock some proved volume, though an edge is connected.
func (s *server) lockTrouble(list archived.List) error {
	var known volume.Locks
	var linked bool
	s.enter(func() { known, linked = s.archiveLocks.known, len(s.archiveLocks.byLink) > 0 })
	lacked := slices.DeleteFunc(list.Locks(), func(id volume.LockID) bool {
		return !linked || slices.ContainsFunc(known, func(lock volume.Lock) bool { return lock.ID() == id })
	})
	for _, v := range list.Proved() {
		if slices.Contains(lacked, v.Lock) {
			return fmt.Errorf("in the archive %s, of %s: %w", v.Store, v.Head.Name, volume.ErrLocked)
		}
	}
	return nil
}
