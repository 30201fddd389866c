package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	// statEvery is how often the file system is asked for its free space.
	statEvery = 100 * time.Millisecond
	// maxReserve bounds the free space that must be left on the file system.
	maxReserve = 256 << 20
	// reclaimEvery bounds how often a full disk asks for a checkpoint.
	reclaimEvery = 500 * time.Millisecond
	// overdraftBytes is what a log that is over its budget takes in each idleEvery.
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

// budget watches the disk. Its last tenth is kept for what frees space or
// keeps the cluster going: positions, view changes, rejoins and checkpoints.
type budget struct {
	Room
	used      int64
	unwritten int64 // commands that are queued or proposed, and not yet applied
	cramped   bool  // the file system itself is nearly full
	full      bool  // this replica's disk is

	statDue  time.Duration
	statting bool

	// As of the last checkpoint that was asked for to free space.
	reclaimDue                      time.Duration
	reclaimedFloor, reclaimedCommit wire.Commit
	leastUsed                       int64 // since then
}

// reserve is the space that must stay free on the file system.
func reserve(limit int64) int64 { return min(limit/10, maxReserve) }

// statDisk has spare files given up well before they could make the disk full.
func (n *Node) statDisk(now time.Duration, limit int64) {
	b := &n.budget
	if now < b.statDue || b.statting {
		return
	}
	b.statting, b.statDue = true, now+statEvery
	var free int64
	var err error
	n.host.Spawn(func() {
		_ = n.disk.MakeRoom(limit-limit/10, 2*reserve(limit)) // a disk that fails here fails the next append
		free, err = n.disk.Free()
	}, func() { b.statting, b.Free, b.cramped = false, free, err == nil && free < reserve(limit) })
}

func (b *budget) explain(limit int64) {
	switch {
	case !b.full:
		b.Shortage, b.Beyond = "", false
	case b.cramped:
		b.Shortage, b.Beyond = FileSystemShortage, b.Free+b.used-b.Checkpoints < reserve(limit)
	case b.Checkpoints >= limit-limit/3:
		b.Shortage, b.Beyond = CheckpointShortage, true
	default:
		b.Shortage, b.Beyond = LogShortage, false
	}
}

// reclaim asks for a checkpoint when one would free space that is needed. The
// log is trimmed only behind a checkpoint, and with no writes none is due. It
// begins before the disk is full, so that released log never makes it so.
func (n *Node) reclaim(now time.Duration, limit int64) {
	b, step := &n.budget, reserve(limit)/4
	b.leastUsed = min(b.leastUsed, b.used)
	tight := min(limit-limit/10-b.used, b.Free-reserve(limit)) < 2*step && b.used-b.leastUsed >= step
	released := (b.full || tight) && n.applied.floor > b.reclaimedFloor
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
	n.statDisk(now, limit)
	b.used, b.Checkpoints = n.disk.Used()+n.reads.index.FileBytes(), n.disk.Checkpoints()
	// Once full it stays so until there is some room, or it would flap.
	b.full = b.cramped || b.used >= limit-limit/10 || b.full && b.used >= limit-limit/8
	n.vsr.SetNote(noteFull, b.full)
	b.explain(limit)
	n.reclaim(now, limit)
	if t := n.term; t != nil && t.full != (b.full || n.fullBackupsDenyQuorum()) {
		t.full = !t.full
		n.enqueue(sender{numbers: 1}, broker.AppendFull(nil, t.full))
	}
}

// fullBackupsDenyQuorum lets the cluster go on past a full backup as it would
// past a dead one, while a quorum has room.
func (n *Node) fullBackupsDenyQuorum() bool {
	roomy, full := 1, 0
	for _, p := range n.vsr.Status().Peers {
		if p.Live && p.Notes[noteFull] {
			full++
		} else if p.Live && p.Member {
			roomy++
		}
	}
	return full > 0 && roomy <= n.config.Replicas/2
}

// hasDiskRoom reports whether the primary may log a batch. Control batches may
// use the last tenth.
func (n *Node) hasDiskRoom(control bool) bool {
	b, limit := &n.budget, n.config.DiskBudget
	return control || !n.term.full && (b.unwritten <= 0 || b.used+b.unwritten < limit-limit/20)
}

// overdrawn reports that the next entry must wait, because the log is over its
// budget. Control batches are slowed and never refused: any of them may be what
// a consumer needs before it frees space. An operator's change does not wait.
func (n *Node) overdrawn(now time.Duration) bool {
	t := n.term
	return n.budget.used >= n.config.DiskBudget && t.controlBytes == t.queuedBytes &&
		now < t.proposed+idleEvery*time.Duration(max(t.lastBytes, overdraftBytes))/overdraftBytes
}
