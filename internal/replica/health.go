package replica

import (
	"corvale.example/harrowgate/internal/replica/health"
)

// judgeHealth tells the monitor what only the node knows, and has it form its verdict.
func (n *Node) judgeHealth() {
	n.health.Tick(n.host.Now(), n.vsr, health.Local{
		Linked: n.linked(), Doubted: n.doubted(), Full: n.budget.Full(), Cramped: n.budget.Cramped(), Waiting: n.waiting(),
		Readers: n.reads.Stats().FarPasses, Crowded: n.budget.Full() && !n.budget.report.Beyond,
		Disk: health.Disk{Overdraft: n.budget.Space(0).Overdraft, Leeway: n.budget.Leeway(0), Budget: n.budget.Budget},
	})
}

// ownDisk is the allowance for background work, as the reads of the node's own disk draw on it.
type ownDisk struct{ *Node }

func (n ownDisk) Affords() bool { return n.health.Affords(n.config.Index) }

func (n ownDisk) Spend(bytes int) { n.health.Spend(n.config.Index, bytes) }
