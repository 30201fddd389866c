package signer

import (
	"context"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

func TestASignerThatHasMissedARotationLeavesItsHandshakesAtTheEdge(t *testing.T) {
	s := signerOfNewFolder(t)
	own, gateway := must(s.cluster.Authority()), s.issue("gw", 0)
	var recording sync.WaitGroup
	defer recording.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	recording.Go(func() { s.recordSightings(ctx) })
	for _, atEdge := range []*pki.Authority{own, must(own.Rotate())} {
		var r run
		s.offerSightings(renewal.Work{Seen: [][]byte{gateway.Certificate().Raw}, Trusted: must(atEdge.Issue(gateway.Identity)).Anchors()}, &r, 1)
		for r.recorded.Load() == 0 && !r.failed.Load() {
			time.Sleep(time.Millisecond)
		}
		if left, missed := r.failed.Load(), atEdge != own; left != missed {
			t.Errorf("left at the edge: %v; rotation missed: %v", left, missed)
		}
	}
}
