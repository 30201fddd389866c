package speedsim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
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

// leaveThinEdge runs a scenario like thinEdge, and says if its meters waited long.
func leaveThinEdge(t *testing.T, text string) error {
	t.Helper()
	slow.Skip(t)
	t.Parallel()
	r := run(t, text, Options{Edges: 6})
	if len(r.Changes) != 2 {
		t.Fatalf("no edge's link was capped:\n%s", printed(r))
	}
	if worst, _ := r.Worst(&r.Groups[0]); worst > 4*time.Second {
		return fmt.Errorf("meters had a p99 of %v:\n%s", worst, printed(r))
	}
	return nil
}

func TestGatewaysLeaveAnEdgeThatLags(t *testing.T) {
	if err := leaveThinEdge(t, thinEdge); err != nil {
		t.Error(err)
	}
}

// The rate is the same, but a gateway's next write is due before its last is answered.
func TestGatewaysThatWriteOftenLeaveAnEdgeThatLags(t *testing.T) {
	often := strings.NewReplacer("count = 200000", "count = 25000", "interval = 2", "interval = 0.25")
	knownbug.Expect(t, leaveThinEdge(t, often.Replace(thinEdge)))
}
