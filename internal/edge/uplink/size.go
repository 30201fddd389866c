package uplink

// Size returns the number of replicas.
func (u *Uplink) Size() int { return len(u.cluster.replicas) }
