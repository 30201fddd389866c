package drill

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/drill/report"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

const smallFleet = `
table_cap = 100
drain = 40
[[consumer]]
name = "c"
[[group]]
name = "g"
count = 24
interval = 0.5
burst = 2
depth = 4
rtt = [0.01, 0.05]
loss = [0.01, 0.02]
duplicate = 0.05
`

// scenarioFile writes the small fleet with some events, each given as "at action target; key = value; ...".
func scenarioFile(t *testing.T, duration int, events ...string) string {
	t.Helper()
	return fleetFile(t, smallFleet, duration, events...)
}

// leasingFleet has sessions that the table must not evict while they are active.
const leasingFleet = smallFleet + "sessions = 'lease'\n"

func fleetFile(t *testing.T, fleet string, duration int, events ...string) string {
	t.Helper()
	text := fmt.Sprintf("duration = %d\n%s", duration, fleet)
	for _, event := range events {
		head, keys, _ := strings.Cut(event, "; ")
		f := strings.Fields(head)
		text += fmt.Sprintf("[[event]]\nat = %s\naction = %q\ntarget = %q\n%s\n", f[0], f[1], f[2], strings.ReplaceAll(keys, "; ", "\n"))
	}
	path := filepath.Join(t.TempDir(), "test.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func plan(t *testing.T, duration int, events ...string) *Plan {
	t.Helper()
	p, err := NewPlan(scenarioFile(t, duration, events...), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func run(t *testing.T, p *Plan, o Options) *report.Report {
	t.Helper()
	o.Binary, o.Progress = localtest.Binary(t), t.Output()
	r, err := Run(t.Context(), p, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(r.Summary())
	return r
}

func expectAllAcknowledged(t *testing.T, r *report.Report) {
	t.Helper()
	if w := r.Writes; len(r.Violations) > 0 || w.Acknowledged == 0 || w.Acknowledged != r.Records || w.Rejected+w.Unknown+w.Pending+w.Abandoned > 0 {
		t.Errorf("%+v, %d records, violations %+v", w, r.Records, r.Violations)
	}
}

func TestActionsOnTheCluster(t *testing.T) {
	t.Parallel()
	r := run(t, plan(t, 9,
		"0.5 pause primary; length = 0.7", "0.5 kill edge0; length = 1", "1.5 partition primary; length = 0.7",
		"2.5 deafen primary; length = 0.7", "3.5 restart primary", "4 pause edges; length = 0.3",
		"4.5 wipe backup1; length = 0.2", "5 old_disk backup2; age = 0.5; length = 0.2",
		"7 power_loss all; length = 0.5", "7.2 kill replica0; length = 0.6", "9 kill all",
	), Options{})
	expectAllAcknowledged(t, r)
	if len(r.Faults) != 10 || r.LongestGap < 400 {
		t.Errorf("%d faults, and a longest gap of %v", len(r.Faults), r.LongestGap)
	}
}

// Each action leaves one backup far less than it needs, and the timeline shows it trailing.
func TestSlowedReplicasLag(t *testing.T) {
	t.Parallel()
	r := run(t, plan(t, 7, "0 surge g; length = 7; factor = 5",
		"1 cap replica3; rate = 20000; length = 4", "1 slow_disk replica4; rate = 20000; length = 4", "5.5 slow edge0; factor = 0.5; length = 1",
		"5.5 cap edge1; rate = 50000; length = 1"), Options{})
	expectAllAcknowledged(t, r)
	if lag := r.Timeline[4].Lag; lag[3] < 1000 {
		t.Errorf("lags in the fifth second: %v", lag)
	}
}

func TestADrawnScenarioDependsOnlyOnItsSeedAndScale(t *testing.T) {
	draw := func(seed uint64, scale float64) *Plan {
		p, err := NewPlan(Drawn, scenario.Overrides{Seed: &seed, Scale: scale})
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	for seed := range uint64(50) {
		full, tenth := draw(seed, 1), draw(seed, 0.1)
		if full.Text() != draw(seed, 1).Text() || full.Text() == draw(seed+1, 1).Text() || len(full.Events) == 0 {
			t.Fatalf("seed %d drew:\n%s", seed, full.Text())
		}
		for i, e := range full.Events {
			if small := tenth.Events[i]; e.At.Lo < full.Warmup || math.Abs(float64(e.Rate)/10-float64(small.Rate)) > 1 {
				t.Errorf("seed %d has the event %+v, and at a tenth of the scale %+v", seed, e, small)
			}
		}
	}
}

func TestActionsOnGateways(t *testing.T) {
	t.Parallel()
	// On TLS, each outage, disconnection and reboot costs a connection.
	for transport, connections := range map[string]uint64{"default": 24, "tls": 3 * 24} {
		t.Run(transport, func(t *testing.T) {
			t.Parallel()
			p, err := NewPlan(fleetFile(t, fmt.Sprintf("%stransport = %q\n", smallFleet, transport), 5,
				"[0.5,2] outage g; length = 1", "0 disconnect g; every = 3; length = [0, 0.3]", "[1,3] reboot g; length = [0, 1]",
				"[1,3] reregister g", "1 surge g; length = 1; factor = 3", "1 outage c; length = 1", "3 reboot c; length = 0.5",
				"2 kill backup1; length = inf",
			), scenario.Overrides{})
			if err != nil {
				t.Fatal(err)
			}
			r := run(t, p, Options{Shards: 3, Replicas: 3})
			expectAllAcknowledged(t, r)
			if c := r.Clients; r.Groups["g"].ReturnFirstAck == nil || c.Connections < connections || c.Retransmits == 0 ||
				(c.Datagrams == 0) != (transport == "tls") {
				t.Errorf("%+v", c)
			}
		})
	}
}

func TestLostGatewaysAbandonTheirWrites(t *testing.T) {
	t.Parallel()
	r := run(t, plan(t, 4, "0.5 outage g; length = 1; fraction = 0.5", "1.4 reset g; length = 0.2; fraction = 0.5",
		"[2,4] vanish g; fraction = 0.3", "1 clone g; length = 2; fraction = 0.2"), Options{Replicas: 3})
	if w := r.Writes; len(r.Violations) > 0 || w.Abandoned == 0 || w.Rejected+w.Pending > 0 {
		t.Errorf("%+v, violations %+v", w, r.Violations)
	}
}

func TestSelectorThatMatchesNothingFailsTheRun(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()) // for the logs that a failed run keeps
	p := plan(t, 60, "0 pause backup1; length = 30", "0 kill backup2")
	_, err := Run(t.Context(), p, Options{Binary: localtest.Binary(t), Replicas: 3, Progress: io.Discard})
	if err == nil || !strings.Contains(err.Error(), `"backup2" matches no replica`) {
		t.Errorf("got %v", err)
	}
}

// A real client publishes one of the scenario's writes a second time.
func TestWriteDoubledInARealClusterIsCaught(t *testing.T) {
	t.Parallel()
	cluster, p := localtest.Start(t, local.Options{Replicas: 3, Sessions: 100}), plan(t, 3)
	credential, err := cluster.Authority.Issue(pki.Identity{Name: "rogue", Role: pki.RoleGateway})
	if err != nil {
		t.Fatal(err)
	}
	rogue, err := client.New(client.Config{Edges: cluster.Gateways(), Transport: &client.TLSTransport{Config: credential.ClientTLS(pki.RoleEdge)}})
	if err != nil {
		t.Fatal(err)
	}
	defer rogue.Kill()
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		ctx := localtest.Context(t)
		for begun := false; !begun && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			primary, _ := cluster.Admin.Primary(ctx)
			begun = primary.Topics > 0
		}
		if _, err := rogue.Publish(ctx, "$drill/g/0", p.Payload(nil, 0, 0)); err != nil {
			t.Error(err)
		}
	})
	r := run(t, p, Options{Dir: cluster.Dir})
	if !slices.ContainsFunc(r.Violations, func(f record.Finding) bool { return f.Kind == audit.Doubled && f.Count == 1 }) {
		t.Errorf("violations: %+v", r.Violations)
	}
}

// The lease is cut to a millisecond behind the gateways' backs, so a real table evicts its oldest session for every newcomer.
func TestEvictingActiveSessionsInARealClusterIsCaught(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Replicas: 3, Sessions: 4})
	p, err := NewPlan(fleetFile(t, leasingFleet, 5, "0 surge g; length = 5; factor = 4"), scenario.Overrides{TableCap: 4})
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		ctx := localtest.Context(t)
		for greeted := false; !greeted && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			primary, _ := cluster.Admin.Primary(ctx)
			greeted = primary.Receipts >= 12
		}
		if _, err := cluster.Admin.Commit(ctx, admin.Change{Configure: &admin.Configure{LeaseMS: new(int64(1))}}); err != nil {
			t.Error(err)
		}
	})
	if r := run(t, p, Options{Dir: cluster.Dir}); len(r.Violations) != 1 || r.Violations[0].Kind != audit.ActiveEvicted {
		t.Errorf("violations: %+v", r.Violations)
	}
}

func TestEvictingSilentSessionsIsNoViolation(t *testing.T) {
	t.Parallel()
	p, err := NewPlan(fleetFile(t, leasingFleet, 7, "0 surge g; length = 4; factor = 20", "[1,3] outage g; length = 4; fraction = 0.6"), scenario.Overrides{TableCap: 12})
	if err != nil {
		t.Fatal(err)
	}
	r := run(t, p, Options{Replicas: 3, Lease: time.Second})
	if expectAllAcknowledged(t, r); r.Table.EndsChecked == 0 {
		t.Errorf("%+v", r.Table)
	}
}

func TestDrillsOfOtherGroupsShareASmallDisk(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Replicas: 3, Sessions: 65536, DiskBudget: 32 * config.MiB})
	for _, text := range []string{
		"duration = 1\n[[group]]\nname = 'first'\ncount = 1\nbacklog = 1",
		"duration = 4\n[[group]]\nname = 'second'\ncount = 4\ninterval = 0.05\npayload = [[1, 200000, 200000]]",
	} {
		file := filepath.Join(t.TempDir(), "test.toml")
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		p, err := NewPlan(file, scenario.Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		expectAllAcknowledged(t, run(t, p, Options{Dir: cluster.Dir}))
	}
}

func TestPartsRunApartAndMerge(t *testing.T) {
	t.Parallel()
	for _, witnesses := range []bool{false, true} {
		t.Run(fmt.Sprint("witnesses=", witnesses), func(t *testing.T) { runApartAndMerge(t, witnesses) })
	}
}

func runApartAndMerge(t *testing.T, witnesses bool) {
	t.Parallel()
	const shards = 5
	cluster, file := localtest.Start(t, local.Options{Sessions: 100}), scenarioFile(t, 3, "1 kill backup1; length = inf")
	binary, out, start := localtest.Binary(t), t.TempDir(), time.Now().Add(5*time.Second)
	drill := func(args ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), binary, append([]string{"drill"}, args...)...).CombinedOutput()
		return string(output), err
	}
	part := func(name string, args ...string) (string, error) {
		return drill(append(args, file, "--dir", cluster.Dir, "--start", start.Format(time.RFC3339Nano), "--out", filepath.Join(out, name+record.Extension))...)
	}
	succeeds := func(output string, err error) {
		if err != nil {
			t.Errorf("%v: %s", err, output)
		}
	}
	if output, err := part("observer", "observe"); err == nil || !strings.Contains(output, "--outside-faults") {
		t.Errorf("an observer took a scenario with a kill in it: %s", output)
	}
	var wg sync.WaitGroup
	wg.Go(func() {
		succeeds(part("observer", "observe", "--outside-faults", fmt.Sprint("--witnesses=", witnesses)))
	})
	witness := func(i int) { succeeds(part(fmt.Sprint("w", i), "witness", "--replica", strconv.Itoa(i))) }
	if witnesses { // replica 4, which the observer reads first, dies with its witness
		wg.Go(func() { witness(0) })
		wg.Go(func() { witness(2) })
		wg.Go(func() { time.Sleep(time.Until(start) + 2*time.Second); witness(3) })
	}
	for i := range shards {
		wg.Go(func() { succeeds(part(strconv.Itoa(i), "shard", "--shard", fmt.Sprintf("%d/%d", i, shards))) })
	}
	time.Sleep(time.Until(start) + time.Second)
	succeeds("", cluster.Replicas[4].Kill())
	wg.Wait()
	if witnesses {
		witness(1)
	}
	succeeds("", cluster.Close())

	succeeds(drill("merge", out, "--fault", "1:replica 4 killed", "--report", filepath.Join(out, "report.json")))
	var r report.Report
	if text, err := os.ReadFile(filepath.Join(out, "report.json")); err != nil || json.Unmarshal(text, &r) != nil {
		t.Fatalf("%v: %s", err, text)
	}
	expectAllAcknowledged(t, &r)
	if len(r.Faults) != 2 || !r.Faults[0].Outside || !r.Faults[1].Outside {
		t.Errorf("faults: %+v", r.Faults)
	}
	if len(r.Processes) != 5 || runtime.GOOS == "linux" && r.Processes[0].PeakBytes < 1<<20 {
		t.Errorf("processes: %+v", r.Processes)
	}
	if witnesses {
		spoiled, err := record.Load(filepath.Join(out, "w1"+record.Extension))
		if err != nil {
			t.Fatal(err)
		}
		spoiled.Witness.Replica.Blocks[0].Digest++
		succeeds("", spoiled.Save(filepath.Join(out, "w1"+record.Extension)))
		if output, err := drill("merge", out); err == nil || !strings.Contains(output, audit.ReplicasDisagree) || strings.Contains(output, audit.Unfinished) {
			t.Errorf("a merge with a witness that differs: %v: %s", err, output)
		}
		succeeds("", os.Remove(filepath.Join(out, "w1"+record.Extension)))
		if output, err := drill("merge", out); err == nil || !strings.Contains(output, "replica 1: there is no record of its witness") {
			t.Errorf("a merge before a witness has ended: %v: %s", err, output)
		}
	}
	succeeds("", os.Remove(filepath.Join(out, "2"+record.Extension)))
	if output, err := drill("merge", out); err == nil || !strings.Contains(output, "no record of shard 2") {
		t.Errorf("a merge without one shard: %v: %s", err, output)
	}
}

func TestBadFlagsAreNamed(t *testing.T) {
	t.Parallel()
	for args, want := range map[string]string{
		"missing.toml":             "built-in scenarios are",
		"drawn":                    "give --seed",
		"--scale 0":                "must be above 0",
		"--scale NaN":              "finite number",
		"--table-cap 2000000":      "at most 1048576 slots",
		"--replicas 4":             "5 or 3",
		"--report /no/such/r.json": "no folder",
		"--dir /no/such":           "--outside-faults",
		"merge drill_test.go":      "not a drill record",
	} {
		output, err := exec.CommandContext(t.Context(), localtest.Binary(t), strings.Fields("drill "+args)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), want) {
			t.Errorf("drill %s: %v: %s", args, err, output)
		}
	}
}
