package speedsim

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/lab/slow"
)

const busyEdges = `
duration = 8
warmup = 2

[[group]]
name = "meters"
count = 200000
start = [0, 1]
interval = 1
arrival = "periodic"
rtt = [0.02, 0.02]

[[event]]
at = 4
action = "kill"
target = "edge0"
length = 4
`

func TestALostEdgeHoldsUpNoOtherEdgesTurn(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	var taking [2]int
	s, err := scenario.Parse([]byte(busyEdges))
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(s, Options{Scale: 0.04, Edges: 3, prepare: func(w *world) {
		for i, second := range []float64{3.9, 7.9} {
			w.at(at(second), func() {
				for _, e := range w.edges[i:] {
					if e.core.Uplink.TakesTurns(w.now) {
						taking[i]++
					}
				}
			})
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	before, after := r.Groups[0].P99(3, 4), r.Groups[0].P99(6, 8)
	if t.Log(before, after); taking != [2]int{3, 2} || max(before, after) > 55*ms {
		t.Errorf("%v edges took turns, and the p99 was %v and then %v:\n%s", taking, before, after, printed(r))
	}
}
