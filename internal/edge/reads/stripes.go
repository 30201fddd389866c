package reads

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxSharePieces is maxPieces for a share. Those that ran further ahead would push what the others need out of the replicas' caches.
	maxSharePieces = 4
	// A backup loses its stripes while shares wait longer than slowDelay for it, and slowFactor times as long as for another.
	slowDelay  = 100 * time.Millisecond
	slowFactor = 4
)

func (c *Core) stripes() balance.Stripes { return balance.StripesFor(c.config.AnswerBytes) }

// striped reports whether a reader reads each stripe at the backup where the other shares do.
func (r *reader) striped() bool { return r.Share.Count > 1 && r.Replica == 0 }

// stripeReplica returns the backup that serves the stripe after a position, or -1 if no backup is current.
func (c *Core) stripeReplica(position wire.Commit) int {
	backups, delays, least := make([]int, 0, wire.MaxReplicas), c.scans.delays, never
	for i := range c.replicas.Replicas {
		if c.replicas.rank(c.now, i) != currentBackup {
			continue
		}
		backups = append(backups, i)
		if delay := delays.of(c.now, i); delay > 0 {
			least = min(least, delay)
		}
	}
	if len(backups) == 0 {
		return -1
	}
	slow := func(i int) bool {
		delay := delays.of(c.now, i)
		return delay > slowDelay && delay/slowFactor > least
	}
	stripe, count := c.stripes().After(position), uint64(len(backups))
	if own := backups[stripe%count]; !slow(own) {
		return own
	}
	backups = slices.DeleteFunc(backups, slow)
	return backups[stripe/count%uint64(len(backups))]
}
