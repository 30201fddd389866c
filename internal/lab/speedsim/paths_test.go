package speedsim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/health"
)

func TestASiteThatLosesLargePacketsCostsUnderTwoSeconds(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for name, lost := range map[string]func(fromSite, toSite bool) bool{
		"outward":   func(from, to bool) bool { return from && !to },
		"inward":    func(from, to bool) bool { return !from && to },
		"both ways": func(from, to bool) bool { return from != to },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := run(t, "sites = 3\n"+smallFleet, Options{prepare: func(w *world) {
				w.at(at(4), func() {
					site := w.replicas[w.primary()].site
					w.losesLargePackets = func(from, to *replicaHost) bool { return lost(from.site == site, to.site == site) }
				})
			}})
			worst, _ := r.Worst(&r.Groups[0])
			if t.Log(worst, r.Takeovers); worst > 2*time.Second || len(r.Takeovers) == 0 || r.Takeovers[0] > 6 || r.Seconds[len(r.Seconds)-1].Carried < 85e3 {
				t.Errorf("writes had a p99 of %v:\n%s", worst, printed(r))
			}
		})
	}
}

// Probes wait in the same queues as entries.
func TestNoOverloadIsTakenForAFaultOfThePaths(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for name, event := range map[string]string{
		"links":      `target = "all"` + "\naction = \"cap\"\nrate = 5e6",
		"disks":      `target = "all"` + "\naction = \"slow_disk\"\nrate = 5e6",
		"processors": `target = "all"` + "\naction = \"slow\"\nfactor = 0.1\nperiod = 0.1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := run(t, "sites = 3\n"+smallFleet+"[[event]]\nat = 3\nlength = inf\n"+event, Options{prepare: func(w *world) {
				var check func()
				check = func() {
					for _, r := range w.replicas {
						if r.node.Status().Health.Cause == health.Hindered {
							w.failf("replica %d gave way because %s", r.index, health.Hindered)
						}
					}
					w.after(50*ms, check)
				}
				check()
			}})
			if carried, _ := r.Overload(); carried == 0 {
				t.Errorf("there was no overload:\n%s", printed(r))
			}
		})
	}
}
