package speedsim

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/lab/slow"
)

// A fewGateways is a run in which a few gateways offer 600 writes of 4 KiB a second. Their windows
// bound what is in flight, so a shortage makes only a short queue at the servers.
type fewGateways struct {
	gateways, seed int
	busy           bool // every replica runs for only a part of the time
	preferred      *int
}

func (f fewGateways) run(t *testing.T, seconds int, events string) *Report {
	t.Helper()
	text := fmt.Sprintf("duration = %d\nwarmup = 1\nseed = %d\n", seconds, f.seed)
	for i, depth := range []int{16, 1, 4} {
		text += fmt.Sprintf(`[[group]]
name = "window-%[1]d"
count = %[2]d
start = [0, 0.5]
interval = %[3]g
depth = %[1]d
payload = [[1, 4096, 4096]]
rtt = [0.0001, 0.0002]
transport = "tls"
`, depth, (f.gateways+2-i)/3, float64(f.gateways)/600)
	}
	if f.busy {
		events += "[[event]]\nat = 2.01\naction = \"slow\"\ntarget = \"all\"\nfactor = 0.3\nperiod = 0.013\nlength = inf\n"
	}
	s, err := scenario.Parse([]byte(text + events))
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(s, Options{Replicas: 3 + f.seed&2, Edges: 1 + f.seed&1, preferred: f.preferred})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// halfLink caps links at half of what fewGateways offer, from the second second on.
func halfLink(target string) string {
	return fmt.Sprintf("[[event]]\nat = 2\naction = \"cap\"\ntarget = %q\nrate = 1.35e6\nlength = inf\n", target)
}

func eachFewGateways(t *testing.T, seeds int, test func(*testing.T, fewGateways)) {
	t.Helper()
	slow.Skip(t)
	t.Parallel()
	for _, gateways := range []int{6, 7, 9, 12} {
		for _, busy := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d gateways, busy=%v", gateways, busy), func(t *testing.T) {
				t.Parallel()
				for seed := 1; seed <= seeds; seed++ {
					test(t, fewGateways{gateways: gateways, seed: seed, busy: busy})
				}
			})
		}
	}
}

func TestAPrimaryWhoseLinkIsFullGivesWayHoweverFewWritesWait(t *testing.T) {
	eachFewGateways(t, 16, func(t *testing.T, f fewGateways) {
		r := f.run(t, 8, halfLink("primary"))
		if len(r.Takeovers) != 1 || r.Takeovers[0] < 2 || r.Takeovers[0] > 6 {
			t.Errorf("seed %d: the primary changed at %.1f s", f.seed, r.Takeovers)
		}
	})
}

// Its link carries what a backup needs, so nothing shows against it once it has given way.
func TestAPreferredReplicaWhoseLinkWasFullIsNotSoonGivenThePartBack(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	events := "[[event]]\nat = 2\naction = \"cap\"\ntarget = \"primary\"\nrate = 4.4e6\nlength = inf\n"
	for _, seed := range []int{2, 3} { // these have five replicas
		if r := (fewGateways{gateways: 6, seed: seed, preferred: new(1)}).run(t, 40, events); len(r.Takeovers) != 1 {
			t.Errorf("seed %d: the primary changed at %.1f s", seed, r.Takeovers)
		}
	}
}

func TestAPrimaryStaysWhenAnotherWouldMeetTheSameLimit(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for name, c := range map[string]struct {
		events string
		most   int
	}{
		"the edges' links": {halfLink("edges"), 0},
		"a backup's link":  {halfLink("backup1"), 0},
		// A primary handles more messages than a backup, and only a trial shows what those would cost the backup.
		"every processor": {"[[event]]\nat = 2\naction = \"slow\"\ntarget = \"all\"\nfactor = 0.015\nperiod = 0.002\nlength = inf\n", 1},
		// The primary's link fills first, since it sends the entries on until the edges send copies.
		"every replica's link": {halfLink("all"), 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, gateways := range []int{6, 12, 48} {
				for seed := 1; seed <= 4; seed++ {
					if r := (fewGateways{gateways: gateways, seed: seed}).run(t, 7, c.events); len(r.Takeovers) > c.most {
						t.Errorf("%d gateways, seed %d: the primary changed at %.1f s", gateways, seed, r.Takeovers)
					}
				}
			}
		})
	}
}
