package speedsim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/lab/slow"
)

// This is bench/packets/alarms.toml. Each alarm's gateway writes once beforehand, so it knows how soon to repeat.
const alarms = `
duration = 15
warmup = 7

[[group]]
name = "alarms"
count = 60000
start = [0, 6]
backlog = [1, 1]
arrival = "periodic"
interval = 900
offset = 8
spread = 3
topic_choice = "own"
rtt = [0.04, 0.12]
loss = [0.001, 0.001]

[[group]]
name = "meters"
count = 72000
arrival = "periodic"
interval = 15
topic_choice = "own"
rtt = [0.04, 0.12]
loss = [0.001, 0.001]

[[event]]
at = 8
action = "power_loss"
target = "primary"
length = inf
`

// The gateways offer 24,800 writes a second for 3 s.
func TestAHerdAtFullInterfacesDelaysOnlyItself(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	const scale, edges = 0.2, 2
	for repliesPerSecond, limit := range map[float64]time.Duration{25_500: 500 * ms, 21_000: 2 * time.Second} {
		s, err := scenario.Parse([]byte(alarms))
		if err != nil {
			t.Fatal(err)
		}
		r, err := Run(s, Options{Scale: scale, Replicas: 3, Edges: edges, prepare: func(w *world) {
			for _, e := range w.edges {
				e.narrow = &narrowInterface{edge: e, each: scenario.Seconds(edges / (repliesPerSecond * scale))}
			}
		}})
		if err != nil {
			t.Fatal(err)
		}
		herd, others := r.Groups[0].P99(8, 15), r.Groups[1].P99(8, 15)
		if t.Logf("at %.0f replies a second the alarms' p99 is %v, and the meters' %v", repliesPerSecond, herd, others); herd > limit || others > 400*ms {
			t.Errorf("that is too long:\n%s", printed(r))
		}
	}
}
