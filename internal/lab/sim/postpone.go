package sim

import "corvale.example/harrowgate/internal/replica"

// postponeCheckpoints makes the simulator's small checkpoints, and its light load, enough for replicas to postpone them.
func (p *plan) postponeCheckpoints() {
	p.Postponement = replica.Postponement{LeastBytes: 1, BusyShare: 0.01, Turn: 200 * ms, MostRecovery: 1000 * p.Disk}
	p.VSR.MostCheckpointBytes = p.DiskBudget / 8 // as in a server
}
