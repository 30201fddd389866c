package replica

import (
	"cmp"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// A replica that starts is expected to load its checkpoint at loadRate bytes a second, and meanwhile to verify the log after it at verifyRate.
	loadRate, verifyRate = 128 << 20, 1 << 30
	// A checkpoint begins only in the first of so many parts of a turn, which leaves it the rest to finish in.
	turnParts = 4
)

// Postponement decides when a checkpoint that is due waits for a better moment. Applying takes up to twice as long while a large one
// is written. Every write waits for the primary's applying, and for any backup of its quorum whose applying has fallen a pipeline behind.
// So a busy primary waits for calm, and replicas take turns. Zero fields take their defaults.
type Postponement struct {
	// LeastBytes is the size from which a checkpoint is worth postponing; 16 MiB.
	LeastBytes int64
	// BusyShare is the part of the time that a busy primary spends applying; 0.4.
	BusyShare float64
	// Turn is how long each replica has to itself; 2 s.
	Turn time.Duration
	// MostRecovery ends the wait once a restart would take so long to recover the state; 12 s, of the 15 s in which writes should resume.
	MostRecovery time.Duration
}

func (p Postponement) withDefaults() Postponement {
	return Postponement{cmp.Or(p.LeastBytes, 16<<20), cmp.Or(p.BusyShare, 0.4), cmp.Or(p.Turn, 2*time.Second), cmp.Or(p.MostRecovery, 12*time.Second)}
}

// allows reports whether a replica may leave so much unsaved, if it takes so many seconds to apply that much log.
func (p Postponement) allows(u vsr.Unsaved, applying float64) bool {
	reading := max(float64(u.CheckpointBytes)/loadRate, float64(u.LogBytes)/verifyRate)
	return u.CheckpointBytes >= p.LeastBytes && reading+applying < p.MostRecovery.Seconds()
}

// turnBegins goes by the wall clock, which replicas on one machine share exactly. A group's replicas all have different turns. So do
// those of up to as many groups on one machine, whether it has the same index in each, or one less in each further group.
func (p Postponement) turnBegins(wall time.Time, group, index, replicas int) bool {
	parts := uint64(wall.UnixNano()) / uint64(p.Turn/turnParts)
	return parts%uint64(turnParts*replicas) == uint64((index+2*group)%replicas*turnParts)
}

// checkpointWaits implements [vsr.Config.CheckpointWaits].
func (n *Node) checkpointWaits(u vsr.Unsaved) bool {
	c, p := &n.config, n.config.Postponement
	if !p.allows(u, n.health.SecondsToApply(u.LogBytes, u.Numbers)) {
		return false
	}
	return n.term != nil && n.health.ApplyingShare() >= p.BusyShare || !p.turnBegins(c.Wall(), c.Group, c.Index, c.Replicas)
}
