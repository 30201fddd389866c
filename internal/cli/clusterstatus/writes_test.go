package clusterstatus

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/ops/admin"
)

func TestAReadyEdgeWhoseWritesGoUnansweredIsUnsound(t *testing.T) {
	for millis, want := range map[int64]string{200: "<nil>", 20_000: "writes at edge-0 have had no answer from the primary for 20s"} {
		e := &edgeserver.Status{Ready: true}
		e.UnansweredMillis = millis
		s := Report{Overview: admin.Overview{Primary: new(0)}, Edges: []edgeStatus{{Status: e}}}
		s.Replicas = []admin.Replica{{Status: admin.Status{Status: admin.Normal, Whole: true}}}
		if got := fmt.Sprint(s.unsound(nil)); got != want || s.unsound([]string{"edge-0"}) != nil {
			t.Errorf("after %d ms: got %s, want %s; excepted, it gives %v", millis, got, want, s.unsound([]string{"edge-0"}))
		}
	}
}
