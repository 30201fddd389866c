package vsr

import "fmt"

// A cluster's size sets its quorum, so no replica may take it from its own
// configuration alone. The size is in every roster, since a cluster's first view
// admits all its replicas, and in the meta record of each disk that was formatted
// or has joined.

// A SizeError stops a replica that is configured for another size than its cluster has.
type SizeError struct{ Configured, Actual int }

func (e *SizeError) Error() string {
	return fmt.Sprintf("this replica is configured for %d replicas, and its cluster has %d: "+
		"editing node.toml cannot change that, so list all its replicas as peers, and no others", e.Configured, e.Actual)
}

// size returns how many replicas the roster admits: all of them, or none if it is unknown.
func (r *Roster) size() (n int) {
	for i := range r {
		if r[i].Since != (Stamp{}) {
			n++
		}
	}
	return n
}

// ClusterSize returns the size that an entry shows, or 0 if it is no roster.
func (e *Entry) ClusterSize() int {
	roster := e.Roster()
	return roster.size()
}

// fits reports whether a size that the cluster has shown, if any, is the configured
// one. A replica whose own disk does not vouch for its configuration stops if it is not.
func (r *Replica) fits(size int) bool {
	if size == 0 || size == r.cfg.Replicas {
		return true
	}
	if r.meta.Replicas != r.cfg.Replicas {
		r.stop(&SizeError{r.cfg.Replicas, size})
	}
	return false
}

// Knows reports whether the configuration has a replica that has proved itself to
// be of this cluster. If it has not, the cluster may be larger than is configured.
func (r *Replica) Knows(index int) bool {
	return index < r.cfg.Replicas || r.fits(MaxReplicas) && index < MaxReplicas
}
