package replica

import (
	"time"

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

// budget watches the disk. Its last tenth is kept for what frees space or
// keeps the cluster going: positions, view changes, rejoins and checkpoints.
type budget struct {
	used      int64
	unwritten int64 // commands that are queued or proposed, and not yet applied
	cramped   bool  // the file system itself is nearly full
	full      bool  // this replica's disk is

	statDue  time.Duration
	statting bool

	reclaimDue     time.Duration
	reclaimedFloor uint64
}

// watchDisk decides whether this replica's disk is full and, on the primary,
// whether the cluster's is.
func (n *Node) watchDisk() {
	b, now, limit := &n.budget, n.host.Now(), n.config.DiskBudget
	if now >= b.statDue && !b.statting {
		b.statting, b.statDue = true, now+statEvery
		var free int64
		var err error
		n.host.Spawn(func() { free, err = n.disk.Free() }, func() {
			b.statting, b.cramped = false, err == nil && free < min(limit/10, maxReserve)
		})
	}
	b.used = n.disk.Used()
	// Once full it stays so until there is some room, or it would flap.
	b.full = b.cramped || b.used >= limit-limit/10 || b.full && b.used >= limit-limit/8
	n.vsr.SetFull(b.full)

	// The log is trimmed only behind a checkpoint, and with no writes none is due.
	if b.full && n.applied.floor > b.reclaimedFloor && now >= b.reclaimDue {
		b.reclaimedFloor, b.reclaimDue = n.applied.floor, now+reclaimEvery
		n.vsr.Checkpoint()
	}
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
		if p.Live && p.Full {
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
