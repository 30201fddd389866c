package standby

import (
	"encoding/gob"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestAnUnknownLagIsInfinite(t *testing.T) {
	replica := &node{mirror: new(mirror)}
	if behind := replica.metrics(Standing{})[1]; !math.IsInf(behind.Value, 1) {
		t.Errorf("a replica that has no entry reports %+v", behind)
	}
}

func TestAStandbyFallsBehindWhenItsBackupStopsThoughTheClustersDateWasAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := &node{mirror: &mirror{stock: &stocktaker{looked: true}}}
		reach := func(through time.Time) {
			replica.standing.Store(&Standing{Ready: true, Through: through})
			replica.mirror.pulse.note(through)
		}
		expect := func(when string, ready bool) {
			n := &Node{Standing: replica.stand(), isReplica: true}
			n.Newest = wire.LatestFormat // as each answer says
			problem, behind := (&Cluster{Nodes: []*Node{n}}).Problem(n), replica.metrics(n.Standing)[1].Value
			if (problem == "") != ready || (behind <= 30) != ready {
				t.Errorf("%s it is %v s behind, and its problem is %q", when, behind, problem)
			}
		}
		reach(time.Now().Add(time.Hour))
		expect("at its start", false)
		time.Sleep(time.Second)
		reach(time.Now().Add(time.Hour))
		expect("while the backup follows", true)
		time.Sleep(time.Minute)
		expect("a minute after the backup stopped", false)
	})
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

func TestAPromotionIsRefusedOnAMachineThatIsADayAheadOfMostReplicas(t *testing.T) {
	const day = 24 * time.Hour
	for _, tc := range []struct {
		behind  [3]time.Duration // each replica's clock
		refused bool
	}{{[3]time.Duration{day, day, 0}, true}, {[3]time.Duration{day, time.Hour, 0}, false}, {[3]time.Duration{-day, -day, -day}, false}} {
		c := &Cluster{folder: config.Cluster{Dir: t.TempDir(), Replicas: make([]config.ReplicaAddresses, 3)}}
		for _, behind := range tc.behind {
			server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				_ = gob.NewEncoder(w).Encode(Standing{Date: time.Now().Add(-behind), Newest: wire.LatestFormat})
			}))
			defer server.Close()
			c.Nodes = append(c.Nodes, &Node{isReplica: true, remotes: []remote{{server.Listener.Addr().String(), server.Client()}}})
		}
		// These replicas have no data, so a promotion that gets past the clocks fails for that.
		if _, err := c.Promote(t.Context(), config.Cluster{}, true); err == nil || strings.Contains(err.Error(), "this machine's clock is") != tc.refused {
			t.Errorf("with replicas that are %v behind: %v", tc.behind, err)
		}
	}
}

func TestAReleaseIsJudgedByWhatItsNodeSays(t *testing.T) {
	const lost, last = "there is no backup in /b", wire.OldestFormat
	today := Standing{Newest: wire.LatestFormat, Head: vsr.Header{Format: uint8(wire.LatestFormat)}, Trouble: lost}
	behind := vsr.Header{Format: uint8(wire.OldestFormat)}
	for name, c := range map[string]struct {
		first, second Standing
		refused       bool
	}{
		"both are of today, and the store is lost": {today, today, false},
		"one is old, and the store is lost":        {today, Standing{Newest: last, Head: behind, Trouble: lost}, true},
		"an old edge":                              {today, Standing{Newest: last, Ready: true}, true},
		"an old edge before the switch":            {Standing{Newest: wire.LatestFormat, Head: behind, Trouble: lost}, Standing{Newest: last, Ready: true}, false},
		"old replicas have read all":               {Standing{Newest: last, Head: behind}, Standing{Newest: last, Head: behind}, false},
		"old replicas have stopped":                {Standing{Newest: last, Head: behind}, Standing{Newest: last, Head: behind, Outpaced: true}, true},
		"an edge that is too old":                  {Standing{Newest: last, Head: behind}, Standing{Ready: true}, true},
		"the backup is of a later release":         {today, Standing{Newest: wire.LatestFormat, Outpaced: true}, true},
	} {
		cluster := &Cluster{Nodes: []*Node{{Standing: c.first}, {Standing: c.second}}}
		if err := errors.Join(cluster.checkReleases(), cluster.checkFormats(), cluster.checkBackupIsRead()); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
