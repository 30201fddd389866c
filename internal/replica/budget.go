package replica

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// statEvery is how often the file system is asked for its free space.
	statEvery = 100 * time.Millisecond
	// maxReserve bounds the free space that must be left on the file system.
	maxReserve = 256 << 20
	// reclaimEvery bounds how often a full disk asks for a checkpoint.
	reclaimEvery = 500 * time.Millisecond
	// overdraftBytes is the size of a keeper's step in a log that is over its budget.
	overdraftBytes = 4 << 10
)

// A Shortage is why a replica's disk is full.
type Shortage string

// The shortages.
const (
	LogShortage        Shortage = "log"         // the log has used up the budget
	CheckpointShortage Shortage = "checkpoints" // they leave the log too little of it
	FileSystemShortage Shortage = "file_system" // it is nearly full, whatever the budget
)

// Room explains the use of a replica's disk.
type Room struct {
	Checkpoints int64    // their part of the bytes used
	Free        int64    // on the file system
	Shortage    Shortage // empty unless the disk is full
	// Beyond says that releasing the whole log would not end the shortage for long.
	Beyond bool
}

// budget watches the disk. Its last tenth is a reserve for priority writes, and for
// what frees space or keeps the cluster going. See ration.go.
type budget struct {
	Room
	used      int64
	written   int64 // what has been applied, and used does not include
	unwritten int64 // commands that are queued or proposed, and not yet applied
	cramped   bool  // the file system itself is nearly full
	full      bool  // this replica's disk is
	// usedWhenFull is used, as of when the cluster last became full or this process started.
	usedWhenFull int64
	// usedWhenLow is the least used, since the file system was first seen with under a quarter of its reserve free.
	usedWhenLow int64

	statDue  time.Duration
	statting bool
	statted  bool // it has been asked, and has answered
	measured bool // Free is known
	// The least that used has been since Free was asked for, and since the question that is under way.
	// What a trim gives back counts only once the file system has shown it.
	usedThen, usedAsked int64

	// As of the last checkpoint that was asked for to free space.
	reclaimDue                      time.Duration
	reclaimedFloor, reclaimedCommit wire.Commit
	leastUsed                       int64 // since then
}

// reserve is the space that must stay free on the file system.
func reserve(limit int64) int64 { return min(limit/10, maxReserve) }

// freeAt returns what the file system has free once so many bytes are used.
func (b *budget) freeAt(used int64) int64 { return b.Free - max(0, used-b.usedThen) }

// crowdedByCheckpoints reports whether they leave the log too little of the budget.
func (b *budget) crowdedByCheckpoints(limit int64) bool { return b.Checkpoints >= limit-limit/3 }

// A space is how a disk stands, by whichever of its limits is nearest.
type space struct {
	capacity int64 // the bytes used at which it is full
	room     int64 // what is left of that; negative within the reserve
	// overdraft is the share of the reserve that is used: 0 when the disk has just
	// become full, and 1 when nothing is left.
	overdraft float64
	// ofFileSystem says that the nearest limit is not the budget.
	ofFileSystem bool
}

// isTight reports whether at most a ninth of the capacity is left, as from 80% of the budget.
func (s space) isTight() bool { return s.room <= s.capacity/9 }

// ownSpace returns how this replica's disk would stand after so many more bytes.
func (n *Node) ownSpace(more int64) space {
	b, limit := &n.budget, n.config.DiskBudget
	used := b.used + b.written + more
	s := space{room: limit - limit/10 - used}
	s.overdraft = float64(-s.room) / float64(limit/10)
	if b.measured {
		room := b.freeAt(used) - reserve(limit)
		s.room, s.ofFileSystem = min(s.room, room), room < s.room
		s.overdraft = max(s.overdraft, float64(-room)/float64(reserve(limit)))
	}
	s.capacity = used + s.room
	return s
}

// space is ownSpace, but at the primary of a full cluster the overdraft is that of the whole quorum
// that commits. Backups' beats come late, and old releases' do not say. So a primary that
// has room also takes them to have begun a reserve like its own when the cluster became full.
func (n *Node) space(more int64) space {
	b, s := &n.budget, n.ownSpace(more)
	if t := n.term; t != nil && t.full {
		s.overdraft = max(s.overdraft, n.health.QuorumDisk().Overdraft)
		if !b.full {
			s.overdraft = max(s.overdraft, float64(b.used+b.written+more-b.usedWhenFull)/float64(reserve(n.config.DiskBudget)))
		}
	}
	return s
}

// leeway returns how this replica's file system would stand after so many more bytes. The last eighth
// of the reserve is for remedies. If another program has left less than twice that, half of what it left is.
func (n *Node) leeway(more int64) health.Leeway {
	b, whole := &n.budget, reserve(n.config.DiskBudget)
	used := b.used + b.written + more
	switch free := b.freeAt(used); {
	case !b.measured:
		return health.Short
	case free > whole:
		return health.Ample
	case free > min(whole/8, max(0, used-b.usedWhenLow)):
		return health.Short
	}
	return health.Spent
}

// room returns how many more bytes a backup may store. It stops well inside its reserve, where the
// primary has long been refusing writes unless other backups have more room. If commits need it, it
// catches up until half of what leeway keeps for remedies is left.
//
// Before format 4 the others may be unable to say that they have no room either. So while the cluster
// is full, and its primary logs little, a backup goes on as they do.
func (n *Node) room() vsr.Room {
	b, limit := &n.budget, n.config.DiskBudget
	room := vsr.Room{Left: limit - reserve(limit)/8 - b.used, Space: math.MaxInt64}
	switch free := b.freeAt(b.used); {
	case !b.statted:
		room.Space = reserve(limit)/16 - (b.used - b.usedAsked) // a guess, until the file system answers
	case b.measured:
		room.Left = min(room.Left, free-reserve(limit)/2)
		room.Space, room.Margin = free, min(reserve(limit)/16, (free+max(0, b.used-b.usedWhenLow))/4)
	}
	return room
}

// statDisk has spare files given up well before they could make the disk full.
func (n *Node) statDisk(now time.Duration, limit int64) {
	b := &n.budget
	b.usedThen, b.usedAsked = min(b.usedThen, b.used), min(b.usedAsked, b.used)
	if now < b.statDue || b.statting {
		return
	}
	b.statting, b.statDue, b.usedAsked = true, now+statEvery, b.used
	var free int64
	var err error
	wantFree := 2*reserve(limit) + n.space(0).capacity/9
	n.host.Spawn(func() {
		_ = n.disk.MakeRoom(limit-limit/10, wantFree) // a disk that fails here fails the next append
		free, err = n.disk.Free()
	}, func() {
		if !b.measured || b.Free > reserve(limit)/4 || b.usedAsked < b.usedWhenLow {
			b.usedWhenLow = b.usedAsked
		}
		b.statting, b.statted, b.measured = false, true, err == nil
		b.Free, b.usedThen, b.cramped = free, b.usedAsked, err == nil && free <= reserve(limit)
	})
}

func (b *budget) explain(limit int64, short, ofFileSystem bool) {
	switch {
	case !short:
		b.Shortage, b.Beyond = "", false
	case b.cramped || ofFileSystem:
		b.Shortage, b.Beyond = FileSystemShortage, b.Free+b.used-b.Checkpoints < reserve(limit)
	case b.crowdedByCheckpoints(limit):
		b.Shortage, b.Beyond = CheckpointShortage, true
	default:
		b.Shortage, b.Beyond = LogShortage, false
	}
}

// reclaim asks for a checkpoint when one would free space that is needed. The
// log is trimmed only behind a checkpoint, and with no writes none is due. It
// begins before the disk is full, so that released log never makes it so.
func (n *Node) reclaim(now time.Duration, limit int64) {
	b, step, s := &n.budget, reserve(limit)/4, n.space(0)
	b.leastUsed = min(b.leastUsed, b.used)
	tight := s.room < s.capacity/9+2*step && b.used-b.leastUsed >= step
	released := (s.isTight() || b.full || tight) && n.applied.floor > b.reclaimedFloor
	mayShrink := b.Shortage == CheckpointShortage && n.applied.commit > b.reclaimedCommit
	if (released || mayShrink) && now >= b.reclaimDue {
		b.reclaimedFloor, b.reclaimedCommit = n.applied.floor, n.applied.commit
		b.reclaimDue, b.leastUsed = now+reclaimEvery, b.used
		n.vsr.Checkpoint()
	}
}

// watchDisk decides whether this replica's disk is full and, on the primary,
// whether the cluster's is.
func (n *Node) watchDisk() {
	b, now, limit := &n.budget, n.host.Now(), n.config.DiskBudget
	b.used, b.written, b.Checkpoints = n.disk.Used()+n.reads.Stats().IndexBytes, n.vsr.Unstored(), n.disk.Checkpoints()
	n.statDisk(now, limit)
	// Once full it stays so until there is some room, or it would flap.
	b.full = b.cramped || b.used >= limit-limit/10 || b.full && b.used >= limit-limit/8
	n.vsr.SetRoom(n.room())
	if b.usedWhenFull == 0 || !n.applied.Full && (n.term == nil || !n.term.full) {
		b.usedWhenFull = b.used + b.written
	}
	short := b.full
	if t := n.term; t != nil {
		n.watchCluster()
		// Backups' checkpoints are of the same state, and may fill their disks a little sooner.
		short = short || !t.full && t.refusing || t.full && b.crowdedByCheckpoints(limit)
	}
	b.explain(limit, short, n.space(0).ofFileSystem)
	n.reclaim(now, limit)
}

// watchCluster decides, on the primary, whether the cluster is full and whether any writes are refused.
func (n *Node) watchCluster() {
	t, was := n.term, n.term.refusing
	if full := n.budget.full || n.health.FullBackupsDenyQuorum(); full != t.full {
		t.full, t.allowances.lastAdvances = full, 0
		n.enqueue(sender{numbers: 1}, broker.AppendFull(nil, full))
		n.hurrySweep(full)
	}
	t.refusing = t.full || len(n.refusedHolders()) > 0
	n.hurrySweep(t.refusing && !was)

	// Records that have been read must not keep anybody from writing, nor a backup from holding the log.
	// A full disk keeps none by itself. Otherwise the limit goes with the disk budget, which an operator may have changed.
	limits := n.config.Limits
	if !t.full && (t.refusing || n.health.ReleaseWouldMakeRoom()) {
		limits.KeepBytes = 0
	}
	if !t.full && limits.KeepBytes != t.keepBytes {
		n.hurrySweep(limits.KeepBytes == 0)
		t.keepBytes = limits.KeepBytes
		n.enqueue(sender{numbers: 1}, broker.AppendConfigure(nil, limits, broker.FieldKeepBytes))
	}
}
