package speedsim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/lab/slow"
)

// Each of three hosts has a replica and an edge behind one interface, as in bench/overload.
const (
	sharedHosts, hostPackets = 3, 4000
	// sharedCapacity is about how many replies a second those leave beside the servers' streams.
	sharedCapacity = 8200
	sharedScale    = 0.1
	sharedBegins   = 120
)

// A load is a multiple of sharedCapacity, for some seconds.
type load struct {
	multiple float64
	seconds  int
}

// runShared offers the loads in turn, from gateways that wake and write once. Steady and priority gateways write beside them.
func runShared(t *testing.T, seed int, events string, prepare func(*narrowInterface), loads ...load) *Report {
	const link = "topic_choice = \"own\"\nrtt = [0.04, 0.12]\nloss = [0.001, 0.001]\n"
	text, end := "", sharedBegins
	for _, name := range []string{`name = "steady"`, "name = \"controls\"\nkind = \"command\""} {
		text += fmt.Sprintf("[[group]]\n%s\ncount = 500\nstart = [%d, %d]\ninterval = 1\n%s", name, end-5, end-4, link)
	}
	for i, l := range loads {
		text += fmt.Sprintf("[[group]]\nname = \"step%d\"\ncount = %.0f\narrival = \"periodic\"\ninterval = 900\noffset = %d\nspread = %d\n%s",
			i, l.multiple*sharedCapacity/sharedScale*float64(l.seconds), end, l.seconds, link)
		end += l.seconds
	}
	s, err := scenario.Parse(fmt.Appendf(nil, "seed = %d\nduration = %d\nwarmup = %d\nsites = 3\n%s%s", seed, end, sharedBegins-1, text, events))
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(s, Options{Scale: sharedScale, Replicas: sharedHosts, Edges: sharedHosts, prepare: func(w *world) {
		w.knowTrips = true
		for i, e := range w.edges {
			n := &narrowInterface{edge: e, each: time.Second / hostPackets}
			e.narrow, e.machine.narrow, w.replicas[i].narrow = n, n, n
			prepare(n)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// checkShared is the oracle: from a second on, each 3 s carry most of the capacity, and the others do not wait with the surge.
func checkShared(t *testing.T, r *Report, from, to int) (err error) {
	for begin := sharedBegins + from; begin+3 <= sharedBegins+to; begin++ {
		carried := 0.0
		for _, s := range r.Seconds[begin : begin+3] {
			carried += s.Carried * sharedScale / 3 / sharedCapacity
		}
		if t.Logf("from %d s it carried %.2f of the capacity", begin-sharedBegins, carried); carried < 0.8 {
			err = fmt.Errorf("from %d s it carried %.2f of the capacity", begin-sharedBegins, carried)
		}
	}
	for _, g := range r.Groups[:2] {
		p99 := g.P99(sharedBegins+from, sharedBegins+to)
		if t.Logf("%s: p99 %v", g.Name, p99); p99 > time.Second {
			err = errors.Join(err, fmt.Errorf("the p99 of %s was %v", g.Name, p99))
		}
	}
	return err
}

// interfaces are the kinds that are known. The deep one's queue takes 100 ms, as a virtual machine's can.
var interfaces = map[string]func(*narrowInterface){
	"refused": func(n *narrowInterface) { n.excess = refusedExcess },
	"dropped": func(n *narrowInterface) { n.excess = droppedExcess },
	"silent":  func(n *narrowInterface) { n.excess = silentExcess },
	"deep":    func(n *narrowInterface) { n.excess, n.deeper = droppedExcess, 300 },
}

// eachExcess runs a case with each kind of interface, and then with the planted bugs, which must fail it.
func eachExcess(t *testing.T, events string, from, to int, loads ...load) {
	slow.Skip(t)
	t.Parallel()
	for name, kind := range interfaces {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := checkShared(t, runShared(t, 1, events, kind, loads...), from, to); err != nil {
				t.Error(err)
			}
		})
	}
	for name, planted := range map[string]func(*narrowInterface){
		"unrationed": func(n *narrowInterface) { n.excess, n.unrationed = droppedExcess, true },
		"undelayed":  func(n *narrowInterface) { interfaces["deep"](n); n.undelayed = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if checkShared(t, runShared(t, 1, events, planted, loads...), from, to) == nil {
				t.Error("edges with that bug pass too")
			}
		})
	}
}

// The backlog of the overload keeps the interfaces full to the end.
func TestAnOverloadOfSharedInterfacesKeepsTheRate(t *testing.T) {
	eachExcess(t, "", 4, 10, load{0.5, 2}, load{2, 4}, load{0.5, 4})
}

var (
	primaryPauses = fmt.Sprintf("[[event]]\nat = %d\naction = \"pause\"\ntarget = \"primary\"\nlength = 1\n", sharedBegins+4)
	nearlyFull    = []load{{0.5, 2}, {0.9, 9}}
)

func TestAFailoverAtNearlyFullSharedInterfacesKeepsTheRate(t *testing.T) {
	eachExcess(t, primaryPauses, 7, 11, nearlyFull...)
}

func TestTheRationSettlesSoonAfterAFailoverWhateverTheSeed(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	var shown error
	for seed, excess := range map[int]excess{4: droppedExcess, 9: silentExcess} {
		r := runShared(t, seed, primaryPauses, func(n *narrowInterface) { n.excess = excess }, nearlyFull...)
		shown = errors.Join(shown, checkShared(t, r, 7, 11))
	}
	if shown != nil {
		t.Error(shown)
	}
}

// With these seeds the links hardly work at first. Few writes are then answered, and so few are seen to be repeated.
func TestAHeavySilentOverloadIsNotTakenForLossyPaths(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for _, seed := range []int{5, 8} {
		r := runShared(t, seed, "", interfaces["silent"], load{0.5, 2}, load{3, 4}, load{0.5, 6})
		if err := checkShared(t, r, 4, 12); err != nil {
			t.Errorf("with seed %d, %v", seed, err)
		}
	}
}
