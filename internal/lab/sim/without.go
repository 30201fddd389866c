package sim

import (
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// startWithout cuts the power, but for a few replicas that stay down or run on out of reach.
// An operator then gives the others leave to start without those, as far as P9 allows.
func (w *World) startWithout() {
	var absent []int
	for _, i := range w.rand.Perm(w.plan.Replicas)[:1+w.rand.IntN(w.plan.Replicas/2)] {
		if w.condemn(w.machines[i]) {
			absent = append(absent, i)
		}
	}
	runsOn, away := w.chance(0.5), time.Second+w.while()
	if runsOn {
		w.isolate(absent...)
	}
	var gone [vsr.MaxReplicas]bool
	for _, i := range absent {
		gone[i] = true
	}
	for _, m := range w.machines {
		switch {
		case !gone[m.index]:
			m.crash(true)
			w.self.after(w.upTo(200*ms), m.start)
		case runsOn:
			// Only a new run counts as a good disk again, and this one first hears of the cold start.
			w.self.after(away, func() { w.isolate() })
			w.self.after(away+500*ms, func() { w.bounce(m, func(*machine) {}) })
		default:
			m.crash(true)
			w.self.after(away, m.start)
		}
	}
	for at := 400 * ms; at < away; at += 200 * ms {
		w.self.after(at, func() { _ = w.giveLeave(gone) }) // other faults may keep it from being the remedy
	}
}

// giveLeave does what "harrowgate start --without" does, and returns the replicas' refusals.
func (w *World) giveLeave(gone [vsr.MaxReplicas]bool) (refusals error) {
	var runs vsr.Runs
	for _, m := range w.machines {
		switch {
		case gone[m.index] && m.bad:
		case gone[m.index] || m.dead:
			return fmt.Errorf("replica %d is down, or may not be left out", m.index)
		default:
			runs[m.index] = m.node.Status().Run
		}
	}
	for _, m := range w.machines {
		if runs[m.index] != 0 {
			m.run(func() {
				err := m.node.StartWithout(runs)
				if refusals = errors.Join(refusals, err); err == nil {
					w.count("leave to start without a replica", 1)
				}
			})
		}
	}
	return refusals
}

// remedy returns what "harrowgate status" would advise.
func (w *World) remedy() vsr.Remedy {
	reports := make([]vsr.Report, len(w.machines))
	for i, m := range w.machines {
		if !m.dead && !m.lost && !m.paused && m.node != nil {
			status := m.node.Status()
			reports[i] = status.Report()
		}
	}
	return vsr.ChooseRemedy(reports)
}
