package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

var (
	faultsFlag   = flag.Int("faults", 24, "random faults to inject, over all clusters")
	clustersFlag = flag.Int("clusters", 2, "clusters to share the faults between; -parallel of them run at once")
	seedFlag     = flag.Uint64("seed", 1, "seed of the first cluster's faults; the next has seed+1")
	replicasFlag = flag.Int("replicas", 5, "replicas in each cluster under random faults")
)

// tally sums what the clusters went through.
type tally struct {
	mu                    sync.Mutex
	faults                map[string]int
	total, writes, racing int
}

// TestRandomFaults injects random faults under load. Every write must be
// acknowledged and stored exactly once, in order, on every replica, and the
// history of racing clients must be linearizable.
func TestRandomFaults(t *testing.T) {
	if *clustersFlag < 1 || *faultsFlag < *clustersFlag {
		t.Fatal("-clusters must be from 1 to -faults")
	}
	t.Parallel()
	sum := tally{faults: map[string]int{}}
	t.Cleanup(func() {
		t.Logf("passed: %d faults, %d writes audited, %d calls checked for linearizability\n%v", sum.total, sum.writes, sum.racing, sum.faults)
	})
	for i := range *clustersFlag {
		seed, faults := *seedFlag+uint64(i), (*faultsFlag+i) / *clustersFlag
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { injectRandomFaults(t, seed, faults, &sum) })
	}
}

func injectRandomFaults(t *testing.T, seed uint64, faults int, sum *tally) {
	// There are more gateways than slots, so sessions end and begin all the time.
	options := local.Options{Faults: true, Seed: seed, Replicas: *replicasFlag, Sessions: 10, DiskBudget: 512 * config.MiB}
	traffic := traffic{gateways: 16, rate: 1000}
	if seed%2 == 0 {
		// A small disk, whose log is trimmed: a replica that lags needs a checkpoint.
		options.DiskBudget, traffic.padding, traffic.release = 24*config.MiB, 1<<10, true
	}
	c := start(t, options)
	var diary strings.Builder
	var lastStep time.Time
	note := func(step string) {
		lastStep = time.Now()
		fmt.Fprintln(&diary, lastStep.Format("15:04:05.000"), step)
	}
	defer func() {
		if t.Failed() {
			t.Logf("rerun with: -run RandomFaults -replicas %d -clusters 1 -seed %d -faults %d\n%s", *replicasFlag, seed, faults, &diary)
		}
	}()
	h := c.startHistory(seed)
	l := c.startLoad(traffic)
	l.progress()

	rng := rand.New(rand.NewPCG(seed, 0))
	var injected, slowestAfter []string
	var slowest time.Duration
	for len(injected) < faults && !t.Failed() {
		round := c.drawRound(rng, faults-len(injected))
		injected = append(injected, round.names...)
		round.run(note)
		l.progress()
		if mend := time.Since(lastStep); mend > slowest {
			slowest, slowestAfter = mend, round.names
		}
		note("whole again")
	}
	calls := h.finish()
	l.finish()
	if t.Failed() {
		return
	}

	t.Logf("the slowest recovery took %v, after %v", slowest.Round(time.Millisecond), slowestAfter)
	sum.mu.Lock()
	defer sum.mu.Unlock()
	sum.total, sum.writes, sum.racing = sum.total+len(injected), sum.writes+len(l.seen), sum.racing+calls
	for _, name := range injected {
		sum.faults[name]++
	}
}
