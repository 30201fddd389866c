package reads

import "time"

// A revocation ends a gateway's connections, and with them its reads. A read by datagram has none, and may have been
// permitted just before the edge heard, as when the edge has been frozen. So it is looked at again when it is answered.

// revokedMemory is longer than any such read takes.
const revokedMemory = time.Minute

// recentlyRevoked has, for each wire.ReaderOf, Cluster.Revocations as of its latest revocation.
type recentlyRevoked struct {
	newer, older map[uint64]uint64
	turnAt       time.Duration
}

func (v *recentlyRevoked) note(now time.Duration, readers []uint64, revocations uint64) {
	if now >= v.turnAt {
		v.newer, v.older, v.turnAt = nil, v.newer, now+revokedMemory
	}
	if v.newer == nil && len(readers) > 0 {
		v.newer = map[uint64]uint64{}
	}
	for _, reader := range readers {
		v.newer[reader] = max(v.newer[reader], revocations)
	}
}

// overtook reports whether a certificate of a request's credential has been revoked since the request was permitted.
func (v *recentlyRevoked) overtook(r *Request) bool {
	return max(v.newer[r.Reader], v.older[r.Reader]) > r.Revocations
}
