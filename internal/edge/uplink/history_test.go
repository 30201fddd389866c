package uplink

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Restored replicas skip to higher commit numbers, and may reach the same view, so only the format shows that they went back.
func TestAnEdgeGoesBackToTheFormatOfRestoredReplicas(t *testing.T) {
	u := New(Config{Replicas: 1, MaxBatchBytes: 1 << 10}, nil)
	u.cluster.format = wire.Format4
	for _, now := range []time.Duration{0, wentBackAfter / 2, wentBackAfter} {
		if u.Format() != wire.Format4 {
			t.Fatalf("it has gone back before %v", now)
		}
		u.cluster.replicas[0] = replica{State: wire.State{Serving: true, Primary: true, Format: wire.Format3, Commit: 9}, heard: now, up: true}
		u.noticeGoingBack(now)
	}
	if u.Format() != wire.Format3 {
		t.Errorf("it is in format %d", u.Format())
	}
}

// A replica of 0.7.0 serves format 6, whose rules this edge no longer keeps.
func TestAnEdgeSendsNothingToAPrimaryInFormat6(t *testing.T) {
	u := New(Config{Replicas: 1, MaxBatchBytes: 1 << 10}, nil)
	u.state(0, 0, &wire.State{Serving: true, Primary: true, Format: wire.Format6, Commit: 9, Clock: 1})
	if u.cluster.primary != NoReplica || u.Commit() != 0 {
		t.Errorf("it follows replica %d, at commit %d", u.cluster.primary, u.Commit())
	}
}
