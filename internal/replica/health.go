package replica

import (
	"time"

	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// judgeHealth tells the monitor what only the node knows, and has it form its verdict.
func (n *Node) judgeHealth() {
	n.health.Tick(n.host.Now(), n.vsr, health.Local{
		Linked: n.edges.linked(), Edges: n.edges.reaching(n.host.Now()), Lossy: n.edges.lossy(), Full: n.budget.Full(), Cramped: n.budget.Cramped(), Waiting: n.waiting(), EdgesHindered: n.edges.hindered(n.host.Now()),
		Readers: n.reads.Stats().FarPasses, Crowded: n.budget.Full() && !n.budget.report.Beyond,
		Disk: health.Disk{Overdraft: n.budget.Space(0).Overdraft, Leeway: n.budget.Leeway(0), Budget: n.budget.Budget},
	})
}

// CheckpointShouldYield reports whether writes are waiting for this replica's disk, and a checkpoint can wait for them.
// On a tight disk it cannot, since the log is trimmed only behind it.
func (n *Node) CheckpointShouldYield() bool {
	return n.health.DiskHoldsUpWrites() && !n.budget.Space(0).IsTight()
}

// reporter adds what only the node knows to what its beats say of its health.
type reporter struct {
	vsr.Health
	node *Node
}

func (r reporter) Note() vsr.Note {
	note := r.Health.Note()
	note.TableMemory, note.Unchecked = r.node.config.TableMemory(), r.node.disk.Unchecked() > 0
	note.Vouches = r.node.archivist.prover.Vouches()
	return note
}

// ownDisk is the allowance for background work, as the reads of the node's own disk draw on it.
type ownDisk struct{ *Node }

func (n ownDisk) Affords() bool { return n.health.Affords(n.config.Index) }

func (n ownDisk) Spend(bytes int, took time.Duration) {
	n.health.Spend(n.config.Index, bytes)
	n.health.Finished(bytes, took)
}
