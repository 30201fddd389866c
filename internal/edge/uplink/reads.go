package uplink

import "time"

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

// Backup returns a current backup for a read, or else what Primary does. Readers
// with different turns are spread over the backups.
func (u *Uplink) Backup(now time.Duration, turn uint64) (index int, ok bool) {
	cl := &u.cluster
	// The backups just before the primary relay no entries, so they come first.
	count := len(cl.replicas)
	half := max(1, count/2)
	shift := int(turn % uint64(half)) //nolint:gosec // Below a length.
	for i := range count {
		index = (cl.primary + 2*count - 1 - i/half*half - (i+shift)%half) % count
		if r := &cl.replicas[index]; r.serves(now) && !r.Primary && r.Commit >= cl.olderCommit {
			return index, true
		}
	}
	return u.Primary(now)
}
