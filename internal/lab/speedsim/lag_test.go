package speedsim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
)

const thinEdge = `
seed = 5
duration = 16
warmup = 4

[[group]]
name = "meters"
count = 200000
start = [0, 2]
interval = 2
topics = 1024
depth = 8
rtt = [0.04, 0.12]
loss = [0.001, 0.001]

[[event]]
at = 5
action = "cap"
target = "edge0"
rate = 2e6
length = 10
`

func TestGatewaysLeaveAnEdgeThatLags(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	r := run(t, thinEdge, Options{Edges: 6})
	if len(r.Changes) != 2 {
		t.Fatalf("no edge's link was capped:\n%s", printed(r))
	}
	if worst, _ := r.Worst(&r.Groups[0]); worst > 4*time.Second {
		t.Errorf("meters had a p99 of %v:\n%s", worst, printed(r))
	}
}
