package fleet

import (
	"unsafe"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/lab/drill/link"
)

// maxSpareBodies bounds what a shard keeps after a peak.
const maxSpareBodies = 4096

// A body is the memory of one of the swarm's gateways while it is awake. It is used again for the next that
// wakes, and is in one piece so that it can be fetched at once: after a link's delay none of it is in the cache.
type body struct {
	gateway gateway
	link    link.Link
	light   light
	tap     tap
	see     func(frame []byte) // of the tap, made once
}

func (w *swarm) takeBody() *body {
	if last := len(w.spare) - 1; last >= 0 {
		b := w.spare[last]
		w.spare = w.spare[:last]
		b.light.fetch()
		return b
	}
	b := new(body)
	b.see, b.light.memory = b.tap.see, unsafe.Slice((*byte)(unsafe.Pointer(b)), unsafe.Sizeof(*b))
	return b
}

// giveBody takes that of a gateway which has fallen asleep. If it has dialled, other goroutines may still use its link.
// Otherwise all that can come for its former owner is an alarm, which does no harm, or a datagram to a closed port.
func (w *swarm) giveBody(b *body) {
	if b.light.dialer == nil && len(w.spare) < maxSpareBodies {
		w.spare = append(w.spare, b)
	}
}

func (l *light) fetch() { flat.FetchAll(l.memory) }
