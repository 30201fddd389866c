package sim

import (
	"slices"
	"strings"
	"time"
)

// failReadsOften gives all replicas passing read errors at once, as storage that they share would. No byte is wrong, so
// this is within every promise: nothing may be lost, and the cluster must come back by itself.
func (w *World) failReadsOften() {
	w.self.after(w.upTo(w.plan.Length/2), func() {
		if w.healed {
			return
		}
		if !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.bad || m.miscounts }) {
			w.failReadsAtRandom()
		}
		w.failReadsOften()
	})
}

func (w *World) failReadsAtRandom() {
	w.count("read errors on every replica", 1)
	shared, same, restarts := w.drawRefusal(), w.chance(0.5), pick(w.rand, 0, 0.5, 1)
	for _, m := range w.machines {
		refusal := shared
		if !same {
			refusal = w.drawRefusal()
		}
		w.self.after(300*ms+w.upTo(2*time.Second), m.failReads(refusal))
		if w.chance(restarts) {
			w.self.after(w.upTo(300*ms), func() { w.bounce(m, func(*machine) {}) })
		}
	}
}

// failNewcomersReadsOften restarts replicas of a planned lineup under passing read errors.
func (w *World) failNewcomersReadsOften() {
	w.self.every(300*ms, func() {
		if w.healed || w.resizing() == "" {
			return
		}
		if m := pick(w.rand, w.casts[len(w.casts)-1].machines...); !m.failing && w.condemn(m) {
			w.count("read errors on a new replica", 1)
			w.self.after(300*ms+w.while(), m.failReads(w.drawRefusal()))
			w.bounce(m, func(*machine) {})
		}
	})
}

// A refusal covers a stretch of each file whose name begins with one of some letters.
type refusal struct {
	letters     string
	from, until int64
}

func (w *World) drawRefusal() refusal {
	from := pick[int64](w.rand, 0, 0, 4096, 8192)
	return refusal{pick(w.rand, "l", "l", "c", "m", "lc", "lm", "lcm"), from, from + pick[int64](w.rand, 4096, roomyDisk)}
}

// failReads begins read errors, and returns what ends them. The disk counts as bad until its replica has found it whole afterwards.
func (m *machine) failReads(r refusal) (end func()) {
	m.w.logf("replica %d cannot read %+v", m.index, r)
	fs := m.fs
	fs.RefuseReads(func(name string, from, until int64) bool {
		return strings.Contains(r.letters, name[:1]) && from < r.until && until > r.from
	})
	m.bad, m.failing = true, true
	return func() {
		m.w.logf("replica %d can read again", m.index)
		fs.RefuseReads(nil)
		m.failing = false
	}
}
