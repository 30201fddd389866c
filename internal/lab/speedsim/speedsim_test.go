package speedsim

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/lab/slow"
)

const testScale = 0.01

const smallFleet = `
duration = 14
warmup = 2

[[group]]
name = "meters"
count = 100000
start = [0, 1]
interval = 1
depth = 8
rtt = [0.02, 0.04]

[[consumer]]
name = "archive"
`

func run(t *testing.T, text string, o Options) *Report {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	o.Scale = testScale
	r, err := Run(s, o)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func printed(r *Report) string {
	var out bytes.Buffer
	r.Print(&out)
	return out.String()
}

func TestAHealthyClusterCarriesItsLoadInOneRoundTrip(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for name, c := range map[string]struct {
		scenario string
		limit    time.Duration
	}{
		"periodic": {strings.Replace(smallFleet, "interval = 1", "interval = 1\narrival = \"periodic\"", 1), 60 * ms},
		"random":   {smallFleet, 60 * ms},
	} {
		for _, replicas := range []int{3, 5} {
			r := run(t, c.scenario, Options{Replicas: replicas})
			last := r.Seconds[len(r.Seconds)-1]
			worst, _ := r.Worst(&r.Groups[0])
			t.Logf("%s arrivals, %d replicas: %v", name, replicas, worst)
			if len(r.Violations) > 0 || worst > c.limit || math.Abs(last.Carried/100e3-1) > 0.15 || math.Abs(last.Consumed[0]/100e3-1) > 0.15 {
				t.Errorf("with %s arrivals and %d replicas:\n%s", name, replicas, printed(r))
			}
		}
	}
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	text := strings.Replace(smallFleet, "duration = 14", "duration = 8", 1) + `
[[event]]
at = 3
action = "wipe"
target = "primary"
length = 1
`
	if a, b := printed(run(t, text, Options{})), printed(run(t, text, Options{})); a != b {
		t.Errorf("one run gave\n%s\nand another\n%s", a, b)
	}
}

// No rule of the product can help when every machine is slow, so the run must come close to the model.
func TestNoRunCarriesMoreThanItsMachinesAllow(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for _, limit := range []string{`"slow_disk"` + "\nrate = 20e6", `"slow"` + "\nfactor = 0.1\nperiod = 0.002", `"cap"` + "\nrate = 25e6"} {
		text := strings.Replace(smallFleet, "duration = 14", "duration = 10", 1)
		r := run(t, text+"[[event]]\nat = 3\ntarget = \"all\"\nlength = inf\naction = "+limit, Options{})
		if carried, share := r.Overload(); carried == 0 || share > 1.05 || share < 0.2 {
			t.Errorf("under %s it carried %.2f of what was possible:\n%s", limit, share, printed(r))
		}
	}
}

// The model counts only replicas, so edges that stand still look like a cluster that idles while writes wait.
func TestAClusterThatIdlesWhileWritesWaitIsCaught(t *testing.T) {
	t.Parallel()
	r := run(t, smallFleet+"[[event]]\nat = 4\naction = \"pause\"\ntarget = \"edges\"\nlength = inf\n", Options{})
	if !r.Violated(Work) || !r.Violated(Recovery) {
		t.Errorf("it was not caught:\n%s", printed(r))
	}
}

func TestOnlyGroupsThatDidNotGrowAreBystanders(t *testing.T) {
	slow := make([][]time.Duration, 4)
	for i := range slow {
		for range 100 {
			slow[i] = append(slow[i], time.Second)
		}
	}
	for _, c := range []struct {
		name   string
		steady bool
		load   float64
		want   bool
	}{{"steady and light", true, 0.1, true}, {"grown", false, 0.1, false}, {"beyond its share", true, 0.6, false}} {
		r := &Report{Groups: []Group{{Steady: c.steady, Usual: 100 * ms, waits: slow}, {waits: slow}}}
		for i := range slow {
			r.Seconds = append(r.Seconds, Second{From: i, loads: []float64{c.load, 3}})
		}
		if r.judge(); r.Violated(Bystanders) != c.want {
			t.Errorf("%s: the violations are %v", c.name, r.Violations)
		}
	}
}

func TestTheModelChoosesTheBestQuorumAndPrimary(t *testing.T) {
	fast, thin, down := speeds{100, 1000, 1e9}, speeds{40, 1000, 1e9}, speeds{}
	load := work{bytes: 80, answers: 100}
	for _, c := range []struct {
		replicas []speeds
		want     float64
	}{
		{[]speeds{thin, thin, fast, fast, fast}, 1},
		{[]speeds{down, down, thin, thin, fast}, 2}, // the thin ones need only receive
		{[]speeds{down, thin, thin}, 2.5},
		{[]speeds{down, down, down, fast, fast}, math.Inf(1)},
	} {
		if got := need(c.replicas, load); got != c.want {
			t.Errorf("%v needs %v s, not %v", c.replicas, got, c.want)
		}
	}
}

func TestStreamsShareALinkEvenly(t *testing.T) {
	w := &world{scale: 1}
	newProcess := func(rate float64) *process { return (&machine{w: w, link: rate, speed: 1}).spawn() }
	receiver := newProcess(50e6)
	var ends []time.Duration
	for range 2 {
		newStream(newProcess(400e6), receiver).send(25e6, func() { ends = append(ends, w.now) })
	}
	w.runUntil(2 * time.Second)
	if len(ends) != 2 || ends[0] < 980*ms || ends[1] > 1050*ms {
		t.Errorf("two messages of 25 MB passed a link of 50 MB/s at %v", ends)
	}
}

func TestEveryCaseAndSeedCanBeRun(t *testing.T) {
	check := func(s *scenario.Scenario, err error) {
		t.Helper()
		if err == nil {
			err = checkSupported(s)
		}
		if err != nil {
			t.Error(err)
		}
	}
	for _, name := range Cases() {
		check(Case(name))
	}
	for seed := range uint64(200) {
		check(scenario.Parse(scenario.Compose(seed, scenario.Composition{})))
	}
}
