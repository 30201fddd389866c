package uplink

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Serving returns a replica's latest state, and whether it answers reads.
func (u *Uplink) Serving(now time.Duration, index int) (*wire.State, bool) {
	if index >= len(u.cluster.replicas) { // of an earlier lineup
		return new(wire.State), false
	}
	r := &u.cluster.replicas[index]
	return &r.State, r.serves(now)
}
