package sim

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// This file is promise O14: a group stops if most of its disks are copies, or an edge or a replica proves them
// old, and goes on once an operator has confirmed them. Any other stop shows as a lack of progress.

// moveDisks stops every replica, and starts it on a copy of its disk. That loses nothing, so the oracle goes on.
func (w *World) moveDisks() {
	w.crashAll()
	for _, m := range w.machines {
		m.onCopy = true
	}
	w.self.after(w.while(), func() {
		w.requireNoStartOnCopies()
		w.count("moved to new disks", 1)
		w.confirmUntil(func() bool { return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.onCopy }) })
	})
}

func (w *World) requireNoStartOnCopies() {
	if m := w.primary(); m != nil && !m.abandoned {
		w.failf("O14: replica %d leads, though the disks are copies that nobody has confirmed", m.index)
	}
}

// confirmUntil does what "harrowgate start --disks-are-current" does, again and again.
func (w *World) confirmUntil(done func() bool) {
	if done() {
		return
	}
	for _, m := range w.machines {
		if !m.dead && !m.abandoned && w.chance(0.8) {
			m.run(func() {
				m.onCopy = false
				m.node.ConfirmDisks(func(error) {})
			})
		}
	}
	w.self.after(200*ms, func() { w.confirmUntil(done) })
}

// requireStop waits until the group has started, and requires that it then stops if its log has skipped a number that an edge had heard.
// If no replica is absent, the power is cut meanwhile.
func (w *World) requireStop(heard wire.Commit, complete bool) {
	var skips wire.Skips
	w.await(healLimit, func() string {
		m := w.primary()
		if m == nil || m.node.Status().State != vsr.StateNormal {
			return "the replicas do not start from their copies"
		}
		if skips != nil {
			return ""
		}
		m.run(func() { m.node.Query(func(b *broker.Broker) { skips = b.Skips() }, func() {}) })
		return "the primary does not answer"
	})
	if !skips.Holds(heard) {
		return // a wrong clock has put the new numbers below the lost ones, or no edge knew of any
	}
	serving := func() string { return w.servesDespite("an edge has heard of a number that its log has lost") }
	w.await(healLimit, serving)
	if complete { // the stop outlasts the edges and the replicas that knew its cause
		w.runFor(time.Second)
		for _, e := range w.edges {
			e.crash()
			e.start()
		}
		w.crashAll()
	}
	if w.runFor(3 * time.Second); serving() != "" {
		w.failf("%s", serving())
	}
	w.count("stopped by an edge", 1)
	if w.edges[0].onlyBackups {
		w.count("stopped by an edge that reaches only backups", 1)
	}
}

// servesDespite returns a complaint if any replica of the history that remains serves.
func (w *World) servesDespite(proof string) string {
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.dead && !m.abandoned && m.node.Status().Serving }) {
		return "O14: a replica serves, though " + proof
	}
	return ""
}

// requireStopBy starts a replica whose committed log the group lacks. By the time that it gives up, the group must have stopped for good.
func (w *World) requireStopBy(witness *machine) {
	witness.start()
	w.await(healLimit, func() string {
		if witness.dead {
			return ""
		}
		return fmt.Sprintf("O7: replica %d is of an abandoned history, and has not stopped", witness.index)
	})
	for _, m := range w.machines {
		if m != witness {
			m.crash(true)
			m.start()
		}
	}
	w.startAround(witness)
	w.runFor(2 * time.Second)
	if complaint := w.servesDespite("a replica had a committed entry that its log has lost"); complaint != "" {
		w.failf("%s", complaint)
	}
	w.count("stopped by a replica", 1)
}
