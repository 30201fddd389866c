package sim

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// comebackLimit is how long a gateway may go without finishing a write, once the faults have
// stopped and the cluster takes writes. Being refused a slot starts the time anew only
// if some gateway has had an outcome meanwhile, so that the queue for slots is moving.
const comebackLimit = 10 * time.Second

// watchComebacks returns a check, to be made often, that no back-off outlives its cause.
func (w *World) watchComebacks() func() {
	type progress struct {
		pending, ofAll int
		refusals       uint64
		at             time.Duration
	}
	seen := map[*device]progress{}
	return func() {
		if !w.takesWrites() {
			clear(seen)
			return
		}
		ofAll := 0
		for _, d := range w.devices {
			ofAll += d.core.Pending()
		}
		for _, d := range w.devices {
			last, known := seen[d]
			now := progress{d.core.Pending(), ofAll, d.core.Stats().Refusals, w.now}
			switch {
			case d.lacking() == "" || d.proc.dead:
				delete(seen, d)
			case !known || now.pending != last.pending || now.refusals != last.refusals && now.ofAll != last.ofAll:
				seen[d] = now
			case w.now-last.at > comebackLimit:
				w.failf("the cluster has taken writes for %v, and %s", comebackLimit, d.lacking())
			}
		}
	}
}

func (w *World) takesWrites() bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.dead || m.node.Status().State != vsr.StateNormal }) &&
		!slices.ContainsFunc(w.edges, func(e *edgeHost) bool {
			return e.proc.dead || e.core.Uplink.Full() || e.core.Uplink.Ready(e.proc.Now()) != nil
		})
}
