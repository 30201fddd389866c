package seal

import "slices"

// InAgreedEpoch returns an edge's ring, or an empty one if the replicas have agreed on another epoch.
// named has the epoch that each serving replica in reach last gave, out of so many replicas.
//
// One replica's word is not enough while others are in reach. A stolen one could name an epoch
// that no revocation would ever pass, and so keep its own keys in use. For the same reason,
// and for a cluster that was restored, the epoch falls when a majority of all name a lower one.
func (ring *Ring) InAgreedEpoch(named []uint64, replicas int) *Ring {
	if len(named) == 0 {
		return ring
	}
	reached := AgreedEpoch(named)
	lower, _ := slices.BinarySearch(slices.Sorted(slices.Values(named)), ring.Epoch)
	if reached > ring.Epoch || lower > replicas/2 {
		return ring.emptied(reached)
	}
	return ring
}

// AgreedEpoch returns the latest that more than half of the named epochs have reached. There must be some.
func AgreedEpoch(named []uint64) uint64 { return slices.Sorted(slices.Values(named))[(len(named)-1)/2] }

// Emptied returns the ring without its keys.
func (ring *Ring) Emptied() *Ring { return ring.emptied(ring.Epoch) }
