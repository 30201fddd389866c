package reads

import (
	"corvale.example/harrowgate/internal/proto/balance"
	"corvale.example/harrowgate/internal/proto/wire"
)

// maxSharePieces is maxPieces for a share. Those that ran further ahead would push what the others need out of the replicas' caches.
const maxSharePieces = 4

func (c *Core) stripes() balance.Stripes { return balance.StripesFor(c.config.AnswerBytes) }

// striped reports whether a reader reads each stripe at the backup where the other shares do.
func (r *reader) striped() bool { return r.Share.Count > 1 && r.Replica == 0 }

// stripedAhead reports whether a reader's pieces are cut to stripes. In the archive, a backup can then fetch its next ones before it is asked.
func (r *reader) stripedAhead() bool { return r.striped() || r.archived && r.Replica == 0 }

// stripeReplica returns the backup that serves the stripe after a position, or -1 if no backup is current.
// Any backup has the archive, however it lags, and each change of the choice would have them fetch what they are then not asked for.
func (c *Core) stripeReplica(position wire.Commit, archived bool) int {
	backups := make([]int, 0, wire.MaxReplicas)
	for i := range c.replicas.Replicas {
		if rank := c.replicas.rank(c.now, i); rank == currentBackup || archived && rank == lagging && !c.replicas.Replicas[i].Primary {
			backups = append(backups, i)
		}
	}
	if len(backups) == 0 {
		return -1
	}
	return backups[c.stripes().After(position)%uint64(len(backups))]
}
