package speedsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/lab/slow"
)

const (
	// overloadBegins is late enough for the gateways to count as having paused, like meters.
	overloadBegins = 120
	// stepsUnit is a little more than the cluster can carry, in writes a second.
	stepsUnit = 650e3
)

const bystanders = `
[[group]]
name = "steady"
count = 150000
start = [110, 111]
arrival = "periodic"
interval = 15
topic_choice = "own"
rtt = [0.04, 0.12]

[[group]]
name = "controls"
kind = "command"
count = 5000
start = [110, 111]
interval = 2
rtt = [0.04, 0.12]
`

const step = `
[[group]]
name = "step%d"
count = %d
arrival = "periodic"
interval = 900
offset = %d
spread = 10
burst = 2.04
skew = 4
depth = 4
topic_choice = "own"
payload = [[1, 160, 220]]
rtt = [0.04, 0.12]
loss = [0.001, 0.001]
`

// runSteps offers each multiple of stepsUnit for 10 s, as bench/target/steps.py does. The edges' memory and interfaces are in the proportions
// measured on thirty machines: they hold about 15 s of work, and send three replies for each write that the cluster can carry.
func runSteps(t *testing.T, seconds int, multiples ...float64) *Report {
	const scale, edges = 0.002, 6
	text := fmt.Sprintf("duration = %d\nwarmup = %d\nsites = 3\n%s", overloadBegins+seconds, overloadBegins-1, bystanders)
	for i, multiple := range multiples {
		text += fmt.Sprintf(step, i, int(multiple*stepsUnit*10/2.04), overloadBegins+10*i)
	}
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	unit := stepsUnit * scale / edges
	r, err := Run(s, Options{Scale: scale, Edges: edges, pendingBytes: int(7700 * unit), prepare: func(w *world) {
		w.knowTrips = true
		for i, e := range w.edges {
			e.narrow = &narrowInterface{edge: e, each: scenario.Seconds(1 / (3 * unit)), sharers: []*machine{e.machine}}
			if i < len(w.replicas) {
				e.narrow.sharers = append(e.narrow.sharers, w.replicas[i].machine)
			}
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// carriedShares returns what each 10 s of the run carried, against the first 10 s.
func carriedShares(t *testing.T, r *Report) (shares []float64) {
	for window := range slices.Chunk(r.Seconds[overloadBegins:], 10) {
		sum := 0.0
		for _, s := range window {
			sum += s.Carried
		}
		shares = append(shares, sum)
	}
	first := shares[0]
	for i := range shares {
		shares[i] /= first
	}
	t.Logf("each 10 s carried %.2f of the first, which carried %.0f writes a second", shares, first/10)
	return shares
}

func TestAnOverloadCostsNoThroughput(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	r := runSteps(t, 60, 1, 1.3, 1.6, 1.9)
	if slices.Min(carriedShares(t, r)) < 0.85 {
		t.Error("the least allowed is 0.85")
	}
	for _, g := range r.Groups[:2] {
		p99 := g.P99(overloadBegins, len(r.Seconds))
		if t.Logf("%s: p99 %v", g.Name, p99); p99 > time.Second {
			t.Error("the most allowed is 1s")
		}
	}
}

// Here the replies to first requests alone nearly fill the interfaces, and the rate falls while the load lasts.
func TestThroughputReturnsWhenAnOverloadOfTheInterfacesEnds(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	if shares := carriedShares(t, runSteps(t, 70, 1.5, 1.95, 2.4, 2.85)); slices.Min(shares[5:]) < 0.7 {
		t.Error("from 10 s after the load's end, the least allowed is 0.7")
	}
}
