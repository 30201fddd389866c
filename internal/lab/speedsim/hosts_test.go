package speedsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/lab/slow"
)

// A busyHost is a run of the everyday fleet in which a host withholds a replica's cores.
type busyHost struct {
	events             string
	fitful, onlyKernel bool
	watch              func(*world) // if set, it is called every 10 ms from 7 s on
}

const (
	twoDead = "[[event]]\nat = 2\naction = \"kill\"\ntarget = [\"backup1\", \"backup2\"]\nlength = inf\n"
	// In twoBehind, one backup is capped, and the old primary is catching up from 10 s.
	twoBehind = "[[event]]\nat = 2\naction = \"cap\"\ntarget = \"backup1\"\nrate = 20e6\nlength = inf\n" +
		"[[event]]\nat = 3\naction = \"power_loss\"\ntarget = \"primary\"\nlength = 7\n"
)

func withheld(at int, target string, runs float64, period time.Duration) string {
	return fmt.Sprintf("[[event]]\nat = %d\naction = \"slow\"\ntarget = %q\nfactor = %v\nperiod = %v\nlength = inf\n", at, target, runs, period.Seconds())
}

func (h busyHost) run(t *testing.T, seconds int) *Report {
	t.Helper()
	slow.Skip(t)
	t.Parallel()
	fleet, err := files.ReadFile("everyday.toml")
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse(append(fmt.Appendf(nil, "duration = %d\nwarmup = 2\n%s", seconds, h.events), fleet...))
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(s, Options{Scale: 0.02, prepare: func(w *world) {
		w.fitful, w.onlyKernel = h.fitful, h.onlyKernel
		for when := at(7); h.watch != nil && when < at(s.Duration); when += 10 * ms {
			w.at(when, func() { h.watch(w) })
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *Report) expectKeptUp(t *testing.T, from int) {
	t.Helper()
	var offered, carried float64
	for _, s := range r.Seconds[from:] {
		offered, carried = offered+s.Offered, carried+s.Carried
	}
	if carried < 0.95*offered {
		t.Errorf("from %d s, %.0f%% of the writes were carried", from, 100*carried/offered)
	}
}

func TestPausesOfANeededBackupCostNoRate(t *testing.T) {
	t.Parallel()
	for name, h := range map[string]busyHost{
		"under a quota":  {events: withheld(4, "backup1", 0.2, 100*ms)},
		"on a busy host": {events: withheld(4, "backup1", 0.3, 4*ms), fitful: true},
		"in its syncs":   {events: withheld(4, "backup1", 0.3, 6*ms), fitful: true, onlyKernel: true},
	} {
		t.Run(name, func(t *testing.T) {
			h.events += twoDead
			h.run(t, 13).expectKeptUp(t, 7)
		})
	}
}

// It will still be needed, but a backup need only sync.
func TestAStarvedPrimaryGivesWayThoughNoBackupIsSpare(t *testing.T) {
	t.Parallel()
	for name, h := range map[string]busyHost{
		"two backups are behind":      {events: twoBehind + withheld(7, "primary", 0.2, 100*ms)},
		"a backup is behind applying": {events: twoDead + withheld(3, "backup1", 0.2, 20*ms) + withheld(7, "primary", 0.2, 20*ms)},
		"its own syncs are the last":  {events: twoDead + withheld(7, "primary", 0.3, 6*ms), fitful: true, onlyKernel: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := h.run(t, 14)
			if n := len(r.Takeovers); n == 0 || r.Takeovers[n-1] < 7 || r.Takeovers[n-1] > 9 {
				t.Errorf("the primary changed at %.1f s", r.Takeovers)
			}
			r.expectKeptUp(t, 7)
		})
	}
}

func TestALaggardRelievesASlowDiskAtTheSpeedOfTheOthers(t *testing.T) {
	r := busyHost{events: twoBehind + "[[event]]\nat = 9\naction = \"slow_disk\"\ntarget = \"primary\"\nrate = 30e6\nlength = inf\n"}.run(t, 18)
	r.expectKeptUp(t, 9)
	if len(r.Takeovers) > 2 {
		t.Errorf("the primary changed at %.1f s", r.Takeovers)
	}
}

// It is behind with applying, and so counts for no margin. But every commit waits for its syncs.
func TestTheCheckpointOfAStragglerYields(t *testing.T) {
	var behind, yielding int
	busyHost{events: twoDead + withheld(3, "backup1", 0.2, 2*ms), fitful: true, watch: func(w *world) {
		for i, r := range w.replicas {
			if r.share != 0 && r.node.Status().Health.Verdicts[i].Degraded {
				behind++
				if r.node.CheckpointShouldYield() {
					yielding++
				}
			}
		}
	}}.run(t, 10)
	if yielding <= behind/2 {
		t.Errorf("it was seen behind %d times, and would have yielded at %d of them", behind, yielding)
	}
}

func TestReplicasThatReturnFetchLittleFromAStraggler(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"backup1", "backup2"} {
		t.Run(target, func(t *testing.T) {
			straggler := -1
			away := "[[event]]\nat = 2\naction = \"kill\"\ntarget = [\"backup1\", \"backup2\"]\nlength = 6\n"
			r := busyHost{events: away + withheld(3, target, 0.3, 4*ms), fitful: true, onlyKernel: true, watch: func(w *world) {
				straggler = slices.IndexFunc(w.replicas, func(r *replicaHost) bool { return r.share != 0 })
			}}.run(t, 10)
			var relayed, sent, byAll float64
			for _, s := range r.Seconds[8:10] {
				relayed, sent = relayed+r.Seconds[7].Sent[straggler], sent+s.Sent[straggler]
				for _, bytes := range s.Sent {
					byAll += bytes
				}
			}
			if share := (sent - relayed) / byAll; share > 0.08 {
				t.Errorf("what it served was %.0f%% of all that replicas sent", 100*share)
			}
		})
	}
}

// More bytes would only stand in front of the disks, and priority commands behind them.
func TestPausesLengthenNoQueueInFrontOfFullDisks(t *testing.T) {
	t.Parallel()
	const pause = 60 * ms
	const slowDisk = "[[event]]\nat = 3\naction = \"slow_disk\"\ntarget = %q\nrate = 25e6\nlength = inf\n"
	for name, events := range map[string]string{
		"every disk":        fmt.Sprintf(slowDisk, "all") + withheld(3, "all", 0.8, 5*pause),
		"a needed backup's": twoDead + fmt.Sprintf(slowDisk, "backup1") + withheld(3, "all", 0.8, 5*pause),
	} {
		t.Run(name, func(t *testing.T) {
			r := busyHost{events: events}.run(t, 13)
			controls := &r.Groups[1]
			waits := slices.Sorted(slices.Values(slices.Concat(controls.waits[7:12]...)))
			if p90 := waits[len(waits)*9/10]; p90 > controls.Usual+4*pause {
				t.Errorf("priority commands had a p90 of %v:\n%s", p90, printed(r))
			}
			if _, share := r.Overload(); share < 0.7 {
				t.Errorf("disks that pause for a fifth of the time carried %.0f%% of their rate", 100*share)
			}
		})
	}
}
