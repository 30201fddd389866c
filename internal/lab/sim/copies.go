package sim

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// sendCopies gives the backups the copies of batches that the edge has for them. A stolen
// edge could send them other bytes than it sent the primary, so during faults some are changed.
func (e *edgeHost) sendCopies() {
	w := e.w
	for to, l := range e.links {
		if e.core.Uplink.CopiesDue()&(1<<to) == 0 {
			continue
		}
		w.eachFrame(slices.Concat(e.core.Uplink.TakeCopies(nil, to)...), func(f wire.Frame) {
			if w.network.withholdCopy != nil && w.network.withholdCopy(e, to) {
				return
			}
			if f.Type() == wire.TypeCopy && w.plan.Faults != nil && !w.healed && w.chance(0.02) {
				f = slices.Clone(f)
				f[wire.HeaderSize+w.rand.IntN(len(f.Body()))] ^= 1
			}
			l.send(f)
		})
	}
}
