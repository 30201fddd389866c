package vsr

import (
	"testing"
	"time"
)

// Replica 2 is heard and stores nothing, so without the silent replicas 3 and 4 no fence could be committed.
func TestAnUnsteadyPrimaryDoesNotCountOnAReplicaThatStoresNothing(t *testing.T) {
	cfg := Config{Replicas: 5, FenceAfter: 10 * time.Second}
	var f fencer
	f.away[3], f.away[4] = cfg.FenceAfter, cfg.FenceAfter
	f.useless = f.away
	if got := f.overdue(&cfg, 0, 0b00111, true); got != 0b11000 {
		t.Errorf("with three sound replicas it fences %v", got.List())
	}
	f.useless[2] = cfg.FenceAfter
	if got := f.overdue(&cfg, 0, 0b00111, true); got != 0 {
		t.Errorf("with two sound replicas it fences %v", got.List())
	}
}
