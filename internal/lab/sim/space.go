package sim

import (
	"math/rand/v2"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// These enduring faults take disk space away. A replica that finds none for a write fails the run.

// someMachines returns at least one, and at times all.
func (w *World) someMachines(r *rand.Rand) (some []*machine) {
	for _, i := range r.Perm(len(w.machines))[:1+r.IntN(len(w.machines))] {
		some = append(some, w.machines[i])
	}
	return some
}

// crowd has another program take all the free space on a machine's file system.
func (m *machine) crowd() {
	m.w.logf("another program fills the file system of replica %d", m.index)
	m.fs.LeaveFree(0)
	m.capacity = m.fs.Capacity()
}

func (m *machine) uncrowd() {
	m.capacity = 0
	m.fs.SetCapacity(roomyDisk)
}

// crowdForGood requires that a remedy commits while the other program keeps the space.
func crowdForGood(w *World, r *rand.Rand) (check func()) {
	if w.plan.DiskBudget < 1<<20 { // the reserve would be smaller than the writes in flight
		return nil
	}
	var crowded []*machine
	for _, m := range w.someMachines(r) {
		// One that has yet to look at its file system has no reserve.
		if !m.dead && m.node != nil && m.node.Status().Room.Reserve > 0 && !m.sabotaged && !m.bad {
			m.crowd()
			crowded = append(crowded, m)
		}
	}
	return func() {
		w.awaitLimit(0)
		w.count("enduring: a remedy committed on full file systems", uint64(min(len(crowded), 1)))
		for _, m := range crowded {
			m.uncrowd()
		}
	}
}

// lowerBudgetsForGood requires that, once the log is limited, writes go on and every replica catches up within its new budget.
func lowerBudgetsForGood(w *World, r *rand.Rand) (check func()) {
	if w.plan.DiskBudget < 1<<20 || w.mqttClients > 0 { // those make more state than such a budget holds
		return nil
	}
	lowered, budget := w.someMachines(r), pick[int64](r, 96<<10, 192<<10)
	w.plan.Pieced = 0.5 // large writes, so that the log outgrows it
	for _, m := range lowered {
		w.logf("the budget of replica %d is lowered to %d", m.index, budget)
		w.bounce(m, func(m *machine) { m.budget = budget })
	}
	return func() {
		for _, m := range lowered {
			if !m.dead && m.node != nil && m.node.Status().DiskFull {
				w.count("enduring: a lowered budget was full", 1)
			}
		}
		w.await(healLimit, func() string {
			// An earlier fault may yet take the limit away.
			if w.oracle.reference.Stats().Limits.MaxBytes != 16<<10 {
				w.awaitLimit(16 << 10)
			}
			return w.lackingWithinBudgets()
		})
		w.awaitLimit(0)
		for _, m := range lowered {
			w.bounce(m, func(m *machine) { m.budget = 0 })
		}
	}
}

func (w *World) lackingWithinBudgets() string {
	for _, m := range w.machines {
		if what := m.lacking(); what != "" {
			return "budgets are lowered, and " + what
		}
		if m.node.Status().DiskFull {
			return "budgets are lowered, and a replica stays full"
		}
	}
	for _, d := range w.devices {
		if what := d.lacking(); what != "" {
			return "budgets are lowered, and " + what
		}
	}
	return ""
}

// awaitLimit has an operator limit the log's size, and try again until that is committed.
func (w *World) awaitLimit(bytes int64) {
	command, committed := broker.AppendConfigure(nil, broker.Limits{MaxBytes: bytes}, broker.FieldMaxBytes), false
	var asked *process
	w.await(healLimit, func() string {
		if m := w.primary(); m != nil && !committed && asked != m.process {
			asked = m.process
			m.run(func() {
				m.node.Commit(command, 1, func(_ wire.Commit, err error) { committed, asked = committed || err == nil, nil })
			})
		}
		if committed {
			return ""
		}
		return "an operator's remedy is not committed"
	})
}
