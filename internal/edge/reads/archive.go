package reads

import (
	"math/bits"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A replica that cannot give a reader its archived records is not shunned, since it serves all others as well as ever.

// archiveReading is what a reader has met in the archive since its last records.
type archiveReading struct {
	archived bool       // its next records are there
	uncut    bool       // the log has skipped the end of its stripe
	unable   replicaSet // that could not fetch them
	damaged  replicaSet // that found them missing or damaged
	waiting  bool       // it is in unfetchedScans.queue
}

// unfetchedScans are those of the clients for which a replica has waited for the store. Each holds its room for long, so they share unfetchedRoom, in turn.
type unfetchedScans struct {
	held  int // of Core.held
	queue []*reader
	turn  *reader // that has just left the queue
}

const unfetchedRoom = wire.MaxFetchRoom / 3

// admits reports whether such a client's reader may scan now, and otherwise queues it.
func (u *unfetchedScans) admits(r *reader) bool {
	if r == u.turn || r.admitted || len(u.queue) == 0 && u.held < unfetchedRoom {
		return true
	}
	if !r.waiting {
		r.waiting, u.queue = true, append(u.queue, r)
	}
	return false
}

// admitUnfetched lets those readers go on while they have room. Once they wait for the edge's whole room too, it leaves the rest for the next answer.
func (c *Core) admitUnfetched() {
	for u := &c.scans.unfetched; len(u.queue) > 0 && u.held < unfetchedRoom && (u.held == 0 || len(c.queued) == 0); u.turn = nil {
		u.turn, u.queue[0], u.queue = u.queue[0], nil, u.queue[1:]
		u.turn.waiting = false
		c.step(u.turn)
	}
}

// A sighting is where and when any reader was last told that its records are in the archive.
type sighting struct {
	through wire.Commit
	at      time.Duration
}

const (
	// A consumer that is far behind reads several stretches at once. So for sightingLife, a new reader within sightingStripes is taken to be in the archive too.
	sightingLife, sightingStripes = 2 * time.Second, 16
	// wideAnswer is the least that a reader takes at once if it reads most of the log.
	wideAnswer = 64 << 10
)

// inArchive reports whether a reader's next records seem to be there. A wide one then reads each stripe at one backup, which alone fetches that.
func (c *Core) inArchive(r *reader) bool {
	s := &c.scans.sighting
	near := !r.sourced && r.After != 0 && c.now-s.at < sightingLife && s.through != 0 && r.After < s.through+sightingStripes*wire.Commit(c.stripes())
	return r.Replica == 0 && (r.archived || near)
}

// wide reports whether it seems to read most of the log: its answers are large, or it reads a stretch for a consumer that is far behind.
func (r *reader) wide() bool {
	return r.size >= wideAnswer || r.Until != 0 && r.Ahead != 0 && !r.sourced
}

// scanEnd returns the Until of a reader's next scan. A wide one stops at the end of a stripe of the archive.
func (c *Core) scanEnd(r *reader) wire.Commit {
	end := c.stripes().End(r.After)
	if !r.wide() || r.uncut || !c.inArchive(r) || r.Until != 0 && r.Until < end || r.sourced && end > r.head {
		return r.Until
	}
	return end
}

type replicaSet uint32

func (s replicaSet) has(index int) bool { return s>>index&1 != 0 }

// lackedInArchive takes a reader's first piece, which was answered wire.Unfetched or wire.Damaged.
func (c *Core) lackedInArchive(r *reader, p *piece) {
	c.dropPieces(r)
	if r.archived, r.replica = true, p.replica; len(p.answer.Data) == 0 {
		r.client.unfetched = true
		return // the replica has waited for the store already, and goes on fetching
	}
	if p.answer.Result == wire.Damaged && !r.doubted { // the replica may have yet to learn that those records are released
		r.doubted, r.Fresh, r.client.barrier = true, true, c.proof.asked+1
		return
	}
	r.unable |= 1 << p.replica
	if p.answer.Result == wire.Damaged {
		r.damaged |= 1 << p.replica
	}
	// One replica's word may rest on one bad read. A gateway has nobody to tell, so it waits until the object is back.
	if witnesses := bits.OnesCount32(uint32(r.damaged)); !r.Gateway && p.answer.Result == wire.Damaged && (witnesses > 1 || r.Replica != 0) {
		if r.After > r.told.After {
			c.answer(r, &Answer{})
		} else {
			c.passRefusal(r, &p.answer)
		}
		return
	}
	if _, others := c.replicas.chooseBut(c.now, r.unable, c.scans.load); !others || r.Replica != 0 {
		r.unable, r.resume = 0, c.now+archivePause
	}
}

// archivePause follows the failure of every replica.
const archivePause = 10 * retryPause
