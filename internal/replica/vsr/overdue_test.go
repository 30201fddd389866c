package vsr

import (
	"testing"
	"time"
)

// Replicas 3 and 4 have just returned, and store entries. Without them no fence could be committed.
func TestAFenceNeedsAQuorumOfWorkingBackersBesideTheIdle(t *testing.T) {
	cfg := Config{Replicas: 5, FenceAfter: 10 * time.Second}
	var f fencer
	var c workClock
	c.idle[3], c.idle[4] = cfg.FenceAfter, cfg.FenceAfter
	if got := f.overdue(&cfg, &c, 0, 0b00111); got != 0b11000 {
		t.Errorf("with three working backers it fences %v", got.List())
	}
	if got := f.overdue(&cfg, &c, 0, 0b11011); got != 0 {
		t.Errorf("with two working backers beside the idle it fences %v", got.List())
	}
}
