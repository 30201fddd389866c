package replica

import (
	"slices"

	"corvale.example/harrowgate/internal/replica/health"
)

// judgeHealth tells the monitor what only the node knows, and has it form its verdict.
func (n *Node) judgeHealth() {
	n.health.Tick(n.host.Now(), n.vsr, health.Local{
		Linked: slices.ContainsFunc(n.edges.list, (*Edge).carriesWrites), Full: n.budget.full, Cramped: n.budget.cramped, Waiting: n.waiting(),
		Readers: n.reads.Stats().FarPasses, Crowded: n.budget.full && !n.budget.Beyond,
		Disk: health.Disk{Overdraft: n.ownSpace(0).overdraft, Leeway: n.leeway(0)},
	})
}

// A fitness is an edge's word on whether its batches get through a link.
type fitness struct {
	fit    bool // as of its last ping
	denied bool // for its next ping
}

// Unfit takes a wire.TypeUnfit frame, which qualifies the next ping.
func (e *Edge) Unfit() { e.fitness = fitness{denied: true} }

// carriesWrites reports whether the link counts as an edge reaching this replica. A handshake alone shows nothing.
func (e *Edge) carriesWrites() bool { return e.fitness.fit }

// ownDisk is the allowance for background work, as the reads of the node's own disk draw on it.
type ownDisk struct{ *Node }

func (n ownDisk) Affords() bool { return n.health.Affords(n.config.Index) }

func (n ownDisk) Spend(bytes int) { n.health.Spend(n.config.Index, bytes) }
