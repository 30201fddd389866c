package replica

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestACheckpointWaitsOnlyIfItIsLargeAndARestartWouldBeQuick(t *testing.T) {
	for _, c := range []struct {
		checkpointMiB, logMiB int64
		applying              float64
		want                  bool
	}{
		{15, 256, 1, false}, {300, 2048, 9, true}, {300, 2048, 10, false}, {1200, 1024, 4, false}, {300, 11000, 2, false},
	} {
		unsaved := vsr.Unsaved{CheckpointBytes: c.checkpointMiB << 20, LogBytes: c.logMiB << 20}
		if got := (Postponement{}).withDefaults().allows(unsaved, c.applying); got != c.want {
			t.Errorf("%+v: it may wait: %v", c, got)
		}
	}
}

func TestGroupsThatShareAMachineHaveDifferentTurns(t *testing.T) {
	p := Postponement{}.withDefaults()
	for _, replicas := range []int{3, 5} {
		for _, shift := range []int{0, replicas - 1} {
			turns := map[int]int{}
			for wall := time.Unix(1.8e9, 0); wall.Unix() < 1.8e9+60; wall = wall.Add(p.Turn / turnParts) {
				together := 0
				for group := range replicas {
					if p.turnBegins(wall, group, (1+shift*group)%replicas, replicas) {
						turns[group]++
						together++
					}
				}
				if together > 1 {
					t.Fatalf("of %d groups whose indexes differ by %d, %d begin at %v", replicas, shift, together, wall)
				}
			}
			for group := range replicas {
				if turns[group] != 30/replicas {
					t.Errorf("group %d of %d had %d turns in a minute", group, replicas, turns[group])
				}
			}
		}
	}
}
