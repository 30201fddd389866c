package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAClusterWithoutAPrimarySetsOffNoReconnectStorm(t *testing.T) {
	t.Parallel()
	const size, outage = 300, 15 * time.Second
	for name, test := range map[string]struct {
		begin func(w *World) (end func())
		most  [2]int // dials, by a fleet on TLS and by one on datagrams
	}{
		"replicas cannot hear each other": {most: [2]int{size / 10, size / 10}, begin: func(w *World) func() {
			for from := range w.machines {
				for to := range w.machines {
					w.network.cut[from][to] = from != to
				}
			}
			return func() { w.isolate() }
		}},
		// No edge can tell this from being cut off, so each has scouts ask the others.
		"a majority is dead": {most: [2]int{size, size / 10}, begin: func(w *World) func() {
			w.machines[0].crash(true)
			w.machines[1].crash(true)
			return func() { w.machines[0].start(); w.machines[1].start() }
		}},
	} {
		for datagrams, most := range test.most {
			t.Run(fmt.Sprintf("%s, datagrams: %t", name, datagrams == 1), func(t *testing.T) {
				t.Parallel()
				p := calmPlan()
				p.Replicas, p.Edges, p.Gateways, p.Leasing, p.ClockRate, p.Waiting = 3, 2, size, 0, 0, true
				if datagrams == 1 {
					p.ClockRate = 1
				}
				p.Limits.Sessions, p.Limits.Receipts, p.VSR.CheckpointBytes = 2*size, 4*size, 1<<20
				script(t, p, func(w *World, _ []*machine) {
					w.air.calm, w.air.blocked = true, false
					w.serveAll(4)
					before := w.dials()
					end := test.begin(w)
					w.writeOnceEach()
					w.runFor(outage)
					end()
					w.serveAll(2)
					dials := w.dials() - before
					t.Logf("%d gateways dialled %d times", size, dials)
					w.expect(dials <= most, fmt.Sprintf("they dialled at most %d times", most))
				})
			})
		}
	}
}

// writeOnceEach has every gateway write, spread over half a second.
func (w *World) writeOnceEach() {
	for _, d := range w.devices {
		d.write(topics[0])
		w.runFor(500 * ms / time.Duration(len(w.devices)))
	}
}

func (w *World) serveAll(rounds int) {
	for range rounds {
		w.writeOnceEach()
		w.until("every gateway was served", func() bool {
			return !slices.ContainsFunc(w.devices, func(d *device) bool { return d.core.Pending() > 0 })
		})
	}
}

func (w *World) dials() (total int) {
	for _, d := range w.devices {
		total += d.dials
	}
	return total
}
