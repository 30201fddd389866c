package standby

import (
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAnUnknownLagIsInfinite(t *testing.T) {
	replica := &node{mirror: new(mirror)}
	if behind := replica.metrics(Standing{})[1]; !math.IsInf(behind.Value, 1) {
		t.Errorf("a replica that has no entry reports %+v", behind)
	}
}

func TestAFailingNodeIsNotTakenToBePromoted(t *testing.T) {
	for code, promoted := range map[int]bool{http.StatusNotFound: true, http.StatusServiceUnavailable: false} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }))
		n := &Node{remotes: []remote{{server.Listener.Addr().String(), server.Client()}}}
		askAll(t.Context(), time.Minute, []*Node{n}, pathStanding, func(*Node) any { return inquiry{} })
		if server.Close(); n.Promoted != promoted || (n.Error == "") != promoted {
			t.Errorf("after the status %d, promoted is %v, and the error %q", code, n.Promoted, n.Error)
		}
	}
}
