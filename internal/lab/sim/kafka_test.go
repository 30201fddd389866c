package sim

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/slow"
)

func TestAKafkaGroupUnderFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	run, _ := Focused("kafka")
	sum := Sweep(run, 1, 100, 1)
	for _, failure := range sum.Failures {
		t.Fatalf("with -focus kafka, seed %d: %v", failure.Seed, failure.Err)
	}
	for _, path := range []string{"fenced", "commit refused", "position lowered", "late copy of a commit", "idle partition's position raised", "rebalance of several members"} {
		if sum.Paths["kafka: "+path] == 0 {
			t.Errorf("no seed met this: %s", path)
		}
	}
}
