package vsr

import "time"

// A backup that has run out of room stops taking entries while the others can commit without
// it. If it wrote until its disk refused, the writes that free space would wait too.
//
// It cannot learn of a release from entries that it does not take. So when the primary's floor
// has risen it fetches a checkpoint, trims by that state's floor, and then catches up.
const (
	// neededTimeouts without a commit show that the others cannot, whatever their beats say.
	neededTimeouts = 4
	// A checkpoint that made no room is not tried again for so many timeouts, or far more if the floor stays.
	roomTimeouts, sameFloorTimeouts = 2 * freshTimeouts, 200
)

type room struct {
	known bool
	left  int64 // less what has been taken since

	commit    Op            // the primary's
	committed time.Duration // when that last moved, or was its head

	keep  Op // the primary's, when a checkpoint was last asked for
	asked time.Duration
}

// SetRoom says how many more bytes the disk may hold.
func (r *Replica) SetRoom(bytes int64) {
	if !r.enter() {
		return
	}
	m, b := &r.room, &r.backup
	m.known, m.left = true, bytes-r.log.bytesAfter(r.writer.synced)-r.repair.fillingBytes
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

func (r *Replica) roomless() bool { return r.room.known && r.room.left <= 0 }

// hasMoreRoom reports whether a peer can better take entries than this replica, which has no room.
// Passing a budget does less harm than filling a file system.
func (r *Replica) hasMoreRoom(i int) bool { return !r.peers[i].Roomless || r.health.Roomier(i) }

// fillLimit returns about how many bytes of old entries to store at once.
func (r *Replica) fillLimit() int {
	if !r.room.known {
		return r.cfg.ChunkBytes
	}
	return int(max(1, min(r.room.left, int64(r.cfg.ChunkBytes))))
}

// waitsForRoom reports whether this is a backup that has no room, and that commits do not need.
// One that they need goes on, since whatever frees space has to be committed too.
func (r *Replica) waitsForRoom() bool {
	if !r.roomless() || r.mode != following || r.now-r.room.committed > neededTimeouts*r.timeout() {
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
	if !r.member() {
		return r.waitsForRoom()
	}
	primary := r.primaryBeat()
	return r.repair.history && r.roomless() && primary != nil && r.hasMoreRoom(r.cfg.primaryOf(r.meta.View))
}

// seekRoom fetches a checkpoint if its floor may let this replica trim its log.
func (r *Replica) seekRoom() {
	m, primary := &r.room, r.primaryBeat()
	if primary == nil || primary.Keep <= r.keep() || r.transfer.busy {
		return
	}
	pause := roomTimeouts * r.timeout()
	if primary.Keep == m.keep {
		pause = sameFloorTimeouts * r.timeout()
	}
	if m.keep == 0 || r.now-m.asked >= pause {
		m.keep, m.asked = primary.Keep, r.now
		r.startTransfer(r.timeout()) // by when the other backups have applied the release
		r.transfer.optional = true
	}
}
