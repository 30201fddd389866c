package sim

import (
	"testing"
	"time"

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
	for _, path := range []string{"commit refused", "position lowered", "late copy of a commit", "idle partition's position raised", "rebalance of several members"} {
		if sum.Paths["kafka: "+path] == 0 {
			t.Errorf("no seed met this: %s", path)
		}
	}
}

func TestAKafkaGroupAcrossSplitsUnderFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	run, _ := Focused("split", "kafka")
	sum := Sweep(run, 1, 60, 1)
	for _, failure := range sum.Failures {
		t.Fatalf("with -focus split,kafka, seed %d: %v", failure.Seed, failure.Err)
	}
	if sum.Paths["kafka: position waits for the parent's"] == 0 {
		t.Error("in no seed did a child's position wait")
	}
	if sum.Paths["kafka: position taken back from a native reader"]+sum.Paths["kafka: refused after a native reader"] == 0 {
		t.Error("in no seed did the consumer group follow a native reader")
	}
}

// The primary refuses a later commit without the log, so this one must follow the takeover before that is applied. Hardly one seed in a hundred does so.
func TestAKafkaCoordinatorIsFencedOnceAnotherHasTheGroup(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges = 2
	script(t, p, func(w *World, _ []*machine) {
		w.runFor(time.Second)
		w.heal() // so the members do nothing at random
		g := w.newKafkaGroup(1)
		former, next := &kafkaMember{kafkaGroup: g}, &kafkaMember{kafkaGroup: g}
		former.join()
		w.until("the first member had its offsets", func() bool { return former.places != nil })
		g.edge = 1
		next.join()
		for end := w.now + 5*time.Second; next.places == nil && w.now < end; w.runFor(ms / 4) {
			if former.places != nil {
				former.commit()
			}
		}
		w.until("the former coordinator was fenced", func() bool { return w.Paths["kafka: fenced"] > 0 })
		w.self.every(20*ms, next.act)
	})
}
