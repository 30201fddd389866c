package vsr

import "time"

// A backup that has run out of room stops taking entries while the others can commit without
// it. If it wrote until its disk refused, the writes that free space would wait too.
//
// Even one that commits need takes nothing that its file system has no space for.
//
// It cannot learn of a release from entries that it does not take. So when the primary's floor
// has risen it fetches a checkpoint, trims by that state's floor, and then catches up. It does the same for a reader
// that waits for its state: the reader may be the one that holds the log, and its records are among those that the backup has.
const (
	// neededTimeouts without a commit show that the others cannot, whatever their beats say.
	neededTimeouts = 4
	// A checkpoint is not asked for again for so many timeouts, or far more if one came and the floor stays.
	roomTimeouts, sameFloorTimeouts = 2 * freshTimeouts, 200
	// An entry of up to remedyBytes never waits for trimming. The entries that free space are that small.
	remedyBytes = 8 << 10
)

// Room says how many more bytes a disk may hold.
type Room struct {
	Left  int64 // while commits do not need it
	Space int64 // what it has space for on its file system, and still for the checkpoint that trimming needs
	// Margin is the part of Space that catching up leaves, for the entries that free space.
	Margin int64
	// Spare says that the disk can keep what a peer needs in order to catch up, and still refuse no write.
	Spare bool
	// Awaited says that a reader waits for a later state than this replica's.
	Awaited bool
}

type room struct {
	known bool
	Room  // less what has been taken since

	commit    Op            // the primary's
	committed time.Duration // when that last moved, or was its head

	keep  Op // the primary's, when a checkpoint was last asked for
	asked time.Duration
	came  bool // one has been installed since
}

// SetRoom says how many more bytes the disk may hold.
func (r *Replica) SetRoom(room Room) {
	if !r.enter() {
		return
	}
	m, b := &r.room, &r.backup
	m.known, m.Room = true, room
	m.take(r.log.bytesAfter(r.writer.synced), int64(r.log.head().Op-r.writer.synced))
	m.take(r.repair.fillingBytes, r.repair.fillingEntries)
	if b.commit != m.commit || b.commit >= b.head {
		m.commit, m.committed = b.commit, r.now
	}
}

// Unstored returns the size of the entries that have been applied, and that the disk may not hold yet.
// The others can commit entries long before this replica's own disk has taken them.
func (r *Replica) Unstored() int64 {
	if r.err != nil {
		return 0
	}
	return max(0, r.log.end(min(r.applier.finished, r.log.head().Op))-r.log.end(r.writer.synced))
}

// take counts entries that are on their way to the disk. Each is stored in a frame, which is smaller than its header.
func (m *room) take(bytes, entries int64) {
	m.Left -= bytes
	m.Space -= bytes + entries*HeaderSize
}

func (m *room) fits(bytes int64) bool { return !m.known || bytes <= m.Space }

// fitsOld reports whether there is space for an entry that was committed without this replica.
func (m *room) fitsOld(size int) bool { return m.fits(int64(size) + m.Margin) }

func (r *Replica) roomless() bool { return r.room.known && r.room.Left <= 0 || r.outOfSpace() }

// outOfSpace reports whether the file system has too little for the next entry of this backup's log.
func (r *Replica) outOfSpace() bool { return r.backup.wants > 0 && !r.room.fits(r.backup.wants) }

// hasRoomFor reports whether this backup may add an entry to its log, and notes what it wants if not.
func (r *Replica) hasRoomFor(e *Entry) bool {
	b := &r.backup
	if b.wants = int64(e.Size()); e.Op <= b.commit {
		b.wants += r.room.Margin
	}
	if r.waitsForRoom() {
		return false
	}
	b.wants = 0
	return !r.trimsBefore(e)
}

// trimsBefore reports whether a backup that commits need should first make room for an entry, and sees to that.
// It passes its budget only once it has stored and applied all that it has, and trimmed all that this has released.
func (r *Replica) trimsBefore(e *Entry) bool {
	if m := &r.room; !m.known || int64(e.Size()) <= max(m.Left, remedyBytes) || r.room.holdsUpCommits(r.now, r.timeout()) {
		return false
	}
	t := &r.retention
	if t.released > r.saver.previous+1 && !r.saver.urgent {
		r.Checkpoint()
	}
	t.due = 0
	return t.released > t.trimmed || r.writer.synced < r.log.head().Op || r.applier.finished < r.commit
}

func (m *room) holdsUpCommits(now, timeout time.Duration) bool {
	return now-m.committed > neededTimeouts*timeout
}

// hasMoreRoom reports whether a peer can better take entries than this replica, which has no room.
// Passing a budget does less harm than filling a file system.
func (r *Replica) hasMoreRoom(i int) bool { return !r.peers[i].Roomless || r.health.Roomier(i) }

// fillLimit returns about how many bytes of old entries to store at once.
func (r *Replica) fillLimit() int {
	if !r.room.known || r.repair.replaces {
		return r.cfg.ChunkBytes
	}
	return int(max(1, min(r.room.Left, int64(r.cfg.ChunkBytes))))
}

// waitsForRoom reports whether this is a backup that takes no entries for lack of room.
func (r *Replica) waitsForRoom() bool {
	return r.mode == following && r.outOfSpace() || r.standsAside()
}

// standsAside reports whether this is a backup that has no room, and that commits do not need.
// One that they need goes on, since whatever frees space has to be committed too.
func (r *Replica) standsAside() bool {
	if !r.roomless() || r.mode != following || r.room.holdsUpCommits(r.now, r.timeout()) {
		return false
	}
	others := 0
	for i := range r.cfg.Replicas {
		if p := &r.peers[i]; r.live(i) && r.health.InStep(i) && (p.Leading || r.hasMoreRoom(i)) {
			others++
		}
	}
	return others >= r.cfg.quorum()
}

// historyWaitsForRoom reports whether entries that have been applied should stay missing for now.
// No commit needs a member's, so it keeps its room for new ones. But damage is mended, which takes
// little. And where the primary has no room either, these may be the entries that must be read to make some.
func (r *Replica) historyWaitsForRoom() bool {
	if next := r.repair.window.first(); next != nil && !r.room.fitsOld(next.size) && (r.repair.history || !r.member()) {
		return true
	}
	if r.repair.replaces {
		return false
	}
	if !r.member() {
		return r.standsAside()
	}
	primary := r.primaryBeat()
	return r.repair.history && r.roomless() && primary != nil && r.hasMoreRoom(r.cfg.primaryOf(r.meta.View))
}

// seekRoom fetches a checkpoint if its floor may let this replica trim its log, or if a reader waits for it.
func (r *Replica) seekRoom() {
	m, primary := &r.room, r.primaryBeat()
	if primary == nil || primary.Keep <= r.keep() && !m.Awaited || r.transfer.busy {
		return
	}
	pause := roomTimeouts * r.timeout()
	if m.came && primary.Keep == m.keep && !m.Awaited {
		pause = sameFloorTimeouts * r.timeout()
	}
	if m.asked == 0 || r.now-m.asked >= pause {
		m.keep, m.asked, m.came = primary.Keep, r.now, false
		r.startTransfer(r.timeout()) // by when the other backups have applied the release
		r.transfer.optional = true
	}
}
