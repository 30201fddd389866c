package sim

import (
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

func otherSize(replicas int) int { return 3 + 5 - replicas }

// miscount restarts some of the first three replicas with a configuration that has
// the other size of cluster, perhaps on an empty disk, and perhaps cut off from the rest.
func (w *World) miscount() {
	side := w.rand.Perm(3)[:1+w.rand.IntN(3)]
	for _, i := range side {
		m := w.machines[i]
		w.self.after(w.upTo(300*ms), func() {
			m.reconfigure(true)
			if w.chance(0.3) && w.condemn(m) {
				m.fs = vfs.NewMem(w.rand.Uint64())
			}
		})
		w.self.after(2*time.Second, func() {
			if m.miscounts {
				m.reconfigure(false)
			}
		})
	}
	if w.chance(0.5) {
		w.self.after(w.upTo(600*ms), func() {
			w.isolate(side...)
			w.self.after(w.while(), func() { w.isolate() })
		})
	}
}

// reconfigure restarts the replica with the wrong size, or the right one.
func (m *machine) reconfigure(wrong bool) {
	m.crash(false)
	m.miscounts = wrong
	m.w.self.after(m.w.upTo(50*ms), m.start)
}
