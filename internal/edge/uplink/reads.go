package uplink

import (
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
)

// Serves reports whether a replica answers reads. A host gives up on a read
// whose replica no longer does.
func (u *Uplink) Serves(now time.Duration, index int) bool {
	return u.cluster.replicas[index].serves(now)
}

// Primary returns the primary, and whether there is one that answers reads.
func (u *Uplink) Primary(now time.Duration) (index int, ok bool) {
	index = u.cluster.primary
	return index, index != NoReplica && u.Serves(now, index)
}

// Backup returns a current backup for a read, or else what Primary does. The backups'
// loads decide, and where they are close the reader's turn, so that readers who come
// together are spread and each keeps its choice.
func (u *Uplink) Backup(now time.Duration, turn uint64) (index int, ok bool) {
	const closeLoads = 4
	cl := &u.cluster
	index = balance.Pick(len(cl.replicas), 0, func(i int) (balance.Load, int, bool) {
		r := &cl.replicas[i]
		bias := int((turn + uint64(i)) % closeLoads) //nolint:gosec // Small.
		return balance.Load(r.Load), bias, r.serves(now) && !r.Primary && r.Commit >= cl.olderCommit
	})
	if index < 0 {
		return u.Primary(now)
	}
	return index, true
}
