package mqttconn

import "slices"

// maxRecentIDs is how many packet ids a connection does not use again.
const maxRecentIDs = 2 * defaultSendWindow

// recentIDs are the packet ids of the latest messages to the client.
type recentIDs struct {
	list []uint16 // oldest first
	// bits has the same ids, once the list is long. A gateway's connection does without, since gateways are many and their records few.
	bits *[1 << 16 / 64]uint64
}

func (r *recentIDs) has(id uint16) bool {
	if r.bits == nil {
		return slices.Contains(r.list, id)
	}
	return r.bits[id/64]>>(id%64)&1 != 0
}

// add takes an id that r lacks. mayIndex lets it make the bits.
func (r *recentIDs) add(id uint16, mayIndex bool) {
	if len(r.list) == maxRecentIDs {
		if r.bits == nil && mayIndex {
			r.bits = new([1 << 16 / 64]uint64)
			for _, old := range r.list {
				r.flip(old)
			}
		}
		r.flip(r.list[0])
		r.list = r.list[1:]
	}
	r.flip(id)
	r.list = append(r.list, id)
}

func (r *recentIDs) flip(id uint16) {
	if r.bits != nil {
		r.bits[id/64] ^= 1 << (id % 64)
	}
}
