package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// These have faults that last, and require that writes go on during them.

func tempoPlan() plan {
	p := calmPlan()
	p.Gateways, p.Leasing, p.VSR, p.SegmentSize = 8, 0, vsr.Config{}, 1<<19
	return p
}

// longestGap has every gateway make one write after another, and returns the longest time in which none was answered.
func (w *World) longestGap(d time.Duration) (gap time.Duration) {
	pending := make([]*write, len(w.devices))
	for last, end := w.now, w.now+d; w.now < end; w.runFor(10 * ms) {
		for i, device := range w.devices {
			if pending[i] != nil && pending[i].told {
				last, pending[i] = w.now, nil
			}
			if pending[i] == nil {
				pending[i] = device.write(topics[0])
			}
		}
		gap = max(gap, w.now-last)
	}
	return gap
}

func TestElectionsSettleOnSlowDisks(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for name, change := range map[string]func(w *World){
		"handover": func(w *World) {
			if m := w.primary(); m != nil {
				m.run(func() { _ = m.node.Handover(-1) })
			}
		},
		"crash": func(w *World) {
			if m := w.primary(); m != nil {
				m.crash(true)
			}
		},
		"cold start": func(w *World) {
			for _, m := range w.machines {
				m.crash(true)
			}
			for _, m := range w.machines {
				m.start()
			}
		},
	} {
		for _, sync := range []time.Duration{250 * ms, time.Second, 6 * time.Second} {
			t.Run(fmt.Sprint(name, " ", sync), func(t *testing.T) {
				script(t, tempoPlan(), func(w *World, cast []*machine) {
					for _, m := range cast {
						m.syncTime = sync
					}
					before := w.longestGap(5 * sync)
					change(w)
					gap := max(before, w.longestGap(40*sync))
					t.Log(gap)
					w.expect(gap < 16*sync, fmt.Sprintf("writes went on, but none was answered for %v", gap))
					for _, m := range cast {
						m.syncTime = 0
					}
				})
			})
		}
	}
}

// The candidate has invited a run that has since ended, and another's disk seems very slow.
func TestStalledWriteDoesNotProlongAHopelessCandidacy(t *testing.T) {
	t.Parallel()
	script(t, tempoPlan(), func(w *World, cast []*machine) {
		for _, m := range cast {
			m.crash(true)
		}
		for _, m := range cast {
			m.start()
		}
		cast[4].stalledTil = w.now + 15*time.Second
		w.runFor(15 * time.Second)
		w.network.intercept = func(_, _ int, m vsr.Message) bool { _, vote := m.(*vsr.Vote); return vote }
		w.runFor(time.Second)
		cast[3].crash(true)
		cast[3].start()
		w.network.intercept = nil
		w.put()
	})
}

func TestPrimaryWithTheOnlySlowDiskGivesWay(t *testing.T) {
	t.Parallel()
	script(t, tempoPlan(), func(w *World, cast []*machine) {
		cast[0].syncTime = time.Second
		w.longestGap(3 * time.Second)
		w.expect(!cast[0].leads(), "another replica led")
	})
}

func TestElectionSettlesAmongDistantReplicas(t *testing.T) {
	t.Parallel()
	script(t, tempoPlan(), func(w *World, cast []*machine) {
		for range 3 { // a sudden delay would look like silence
			for i := range cast {
				w.network.far[i] += 60 * ms
			}
			w.longestGap(time.Second)
		}
		w.longestGap(10 * time.Second)
		w.until("a replica led", func() bool { return w.primary() != nil })
		w.primary().crash(true)
		gap := w.longestGap(8 * time.Second)
		t.Log(gap)
		w.expect(gap < 2500*ms, fmt.Sprintf("the failover was quick, but it took %v", gap))
	})
}

func TestDistantReplicaGetsBackInStep(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		distant := cast[4]
		w.network.far[distant.index] = 125 * ms
		w.feed(1)
		distant.crash(false)
		w.runFor(3 * time.Second)
		distant.start()
		w.runFor(8 * time.Second)
		for range 100 {
			w.runFor(20 * ms)
			w.expect(w.standing(distant).Trouble == "", fmt.Sprintf("it was in step: %+v", w.standing(distant)))
		}
	})
}
