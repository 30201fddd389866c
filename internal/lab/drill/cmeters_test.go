package drill

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/cmeter"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/observe"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/pki"
)

var cMeterCount = flag.Int("meters", 24, "how many copies of the C client's meter go through every-fault's faults")

const (
	// A meter is killed after cMeterLife on average, and in one of so many writes to its state file.
	cMeterLife     = 8 * time.Second
	cMeterCutOneIn = 150
	cMeterCommands = 4
)

// cMetersPlan is every-fault with meters in place of its gateways. They have five times as many credentials as slots.
// Its outages, reboots and rivals are played by other means, for both groups.
func cMetersPlan(t *testing.T) *Plan {
	everyFault, err := NewPlan("every-fault", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	const group = `[[group]]
name = %q
count = %d
start = [0, 1.5]
backlog = [0, 5]
interval = 1
skew = 10
topic_choice = "own"
payload = [[99, 16, 300], [1, 1000, 20000]]
`
	quarter := max(1, *cMeterCount/4)
	text := fmt.Sprintf(`seed = %d
duration = %g
drain = %g
table_cap = %d
[[consumer]]
name = "billing"
`, everyFault.Seed, everyFault.Duration, everyFault.Drain, quarter)
	text += fmt.Sprintf(group, "meters", *cMeterCount) + fmt.Sprintf(group, "troubled", quarter)
	for i, event := range strings.Split(everyFault.Text(), "[[event]]")[1:] {
		if e := everyFault.Events[i]; e.OnCluster() || slices.Contains([]scenario.Action{scenario.Reset, scenario.Vanish, scenario.Clone, scenario.Surge}, e.Action) {
			text += "[[event]]" + event
		}
	}
	file := filepath.Join(t.TempDir(), "c-meters.toml")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	p, err := NewPlan(file, scenario.Overrides{})
	if err != nil || len(p.clusterEvents()) != len(everyFault.clusterEvents()) {
		t.Fatalf("the plan lacks some of the faults: %v", err)
	}
	return p
}

// troubledLink is that of every-fault's troubled gateways.
func troubledLink(toEdge bool) (delays []time.Duration) {
	if loss := map[bool]float64{true: 0.01, false: 0.05}[toEdge]; rand.Float64() < loss {
		return nil
	}
	for len(delays) == 0 || len(delays) == 1 && rand.Float64() < 0.02 {
		delay := 10*time.Millisecond + rand.N(90*time.Millisecond)
		if rand.Float64() < 0.02 {
			delay += rand.N(time.Second)
		}
		delays = append(delays, delay)
	}
	return delays
}

func troubledRelays(t *testing.T, cluster *local.Cluster) (relays []*cmeter.Relay, addresses string) {
	for _, edge := range cluster.Gateways() {
		relay := cmeter.NewRelay(t, edge, 12*time.Second)
		relay.SetFate(troubledLink)
		relays, addresses = append(relays, relay), addresses+","+relay.Address
	}
	return relays, addresses[1:]
}

// cutLinks has the relays drop datagrams for 4 s in each 13, and every other time refuse new connections too.
func (f *cFleet) cutLinks(ctx context.Context, relays []*cmeter.Relay) error {
	set := func(fate cmeter.Fate, blockTCP bool) {
		for _, r := range relays {
			r.SetFate(fate)
			r.BlockTCP.Store(blockTCP)
		}
	}
	for n := range int(f.Duration) / 13 {
		if err := link.Sleep(ctx, 9*time.Second); err != nil {
			return err
		}
		set(cmeter.Lose, n%2 == 1)
		if err := link.Sleep(ctx, 4*time.Second); err != nil {
			return err
		}
		set(troubledLink, false)
	}
	return nil
}

// A cFleet is processes of clients/c/build/meter, which a shard's record describes.
type cFleet struct {
	*Plan
	programs, dir      string
	edges, cutOffEdges string // every fourth meter has the second, whose links have outages
	start              time.Time

	kills, cuts, commands, doubtful, rivals, abandoned atomic.Int64
}

// A cMeter is one device, across its boots.
type cMeter struct {
	*cFleet
	id       scenario.ID
	name     string
	due      []time.Duration // by write
	outcomes []cmeter.Report
	heard    []cmeter.Report // each command's first report
	orders   int             // how many commands it is sent
	// Each reset or vanishing ends a life, and its state file. The present life's input is the writes from first up to end.
	deaths     []scenario.Occurrence
	first, end int
}

func (f *cFleet) newMeter(t *testing.T, cluster *local.Cluster, d *scenario.Device) *cMeter {
	m := &cMeter{cFleet: f, id: d.ID, name: string(audit.AppendCredential(nil, f.Scenario, d.ID))}
	m.due = slices.Repeat([]time.Duration{scenario.Seconds(d.Start)}, d.Backlog)
	for at, n := d.NextTick(); n > 0; at, n = d.NextTick() {
		m.due = append(m.due, slices.Repeat([]time.Duration{scenario.Seconds(at)}, n)...)
	}
	m.deaths = slices.DeleteFunc(slices.Clone(d.Occurrences), func(o scenario.Occurrence) bool { return !o.Action.CutsPower() })
	if d.ID.Group() == 0 {
		m.orders = cMeterCommands
	}
	if d.ID.Copy() > 0 { // it has its original's credential
		return m
	}
	credential, err := cluster.Authority.Issue(pki.Identity{Name: m.name, Role: pki.RoleGateway, Topics: []string{m.topic()}, Follow: []string{m.prefix()}})
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(m.file(".pem"), credential.PEM(), 0o600); err != nil {
		t.Fatal(err)
	}
	return m
}

func (m *cMeter) topic() string  { return m.Groups[m.id.Group()].TopicName(m.Topic(m.id, 0)) }
func (m *cMeter) prefix() string { return fmt.Sprintf("commands/%d-%d/", m.id.Group(), m.id.Index()) }
func (m *cMeter) file(extension string) string {
	return filepath.Join(m.dir, fmt.Sprintf("%d-%d%s", m.id.Group(), m.id.Index(), extension))
}

func (m *cMeter) done() bool { return len(m.outcomes) == len(m.due) && len(m.heard) == m.orders }

// run plays each of the meter's lives. The writes that are unfinished at the end of one are abandoned.
func (m *cMeter) run(ctx context.Context) error {
	for _, death := range m.deaths {
		m.end, _ = slices.BinarySearch(m.due, scenario.Seconds(death.Begin)) // however late the kill comes
		life, cancel := context.WithDeadline(ctx, m.start.Add(scenario.Seconds(death.Begin)))
		err := m.live(life)
		if cancel(); err != nil && (ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded)) {
			return err
		}
		for len(m.outcomes) < m.end {
			m.outcomes = append(m.outcomes, cmeter.Report{Outcome: string(record.Abandoned)})
			m.abandoned.Add(1)
		}
		m.first = len(m.outcomes)
		if err := os.RemoveAll(m.stateFile()); err != nil {
			return err
		}
	}
	m.end = len(m.due)
	return m.live(ctx)
}

func (m *cMeter) stateFile() string { return m.file(fmt.Sprintf("-%d.state", m.id.Copy())) }

// live boots the meter again and again, until it has stored its writes and heard its commands.
func (m *cMeter) live(ctx context.Context) error {
	for !m.done() {
		if err := cmp.Or(m.boot(ctx), link.Sleep(ctx, rand.N(500*time.Millisecond))); err != nil {
			return fmt.Errorf("%s, with %d of %d outcomes and %d commands: %w", m.name, len(m.outcomes), len(m.due), len(m.heard), err)
		}
	}
	return nil
}

func (m *cMeter) boot(ctx context.Context) error {
	wake := []string{"writes", "udp", "tcp"}[m.id.Index()%3]
	if wake == "writes" && len(m.outcomes) == len(m.due) { // it has no write left to be woken by
		wake = "udp"
	}
	edges := m.edges
	if m.id.Index()%4 == 0 {
		edges = m.cutOffEdges
	}
	ctx, powerOff := context.WithTimeout(ctx, time.Duration(rand.ExpFloat64()*float64(cMeterLife)))
	defer powerOff()
	cmd := exec.Command(filepath.Join(m.programs, "meter"), "--credential", m.file(".pem"), "--state", m.stateFile(), "--edges", edges,
		"--resume", "--hex", "--max-line", "20000", m.topic())
	if m.orders > 0 {
		cmd.Args = append(cmd.Args, "--follow", m.prefix(), "--wake", wake, "--check", "10")
	}
	cmd.Env = append(os.Environ(), "LD_PRELOAD="+filepath.Join(m.programs, "power_cut.so"), fmt.Sprint("POWER_CUT_ONE_IN=", cMeterCutOneIn))
	p, err := cmeter.Start(cmd)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, p.Kill)
	go func(first, end int) {
		for n := first; n < end && link.Sleep(ctx, m.due[n]-time.Since(m.start)) == nil; n++ {
			_, _ = fmt.Fprintf(p.Input, "%x\n", m.Payload(nil, m.id, uint64(n))) // it fails only once the meter is dead
		}
	}(m.first, m.end)
	for r := range p.Reports {
		if err = cmp.Or(err, m.take(r)); err != nil || m.done() {
			powerOff()
		}
	}
	switch _, ended := p.Wait(); {
	case ended == nil || ended.Error() != "signal: killed":
		return fmt.Errorf("it has ended by itself, with %w:\n%s", ended, p.Log())
	case strings.Contains(p.Log(), "the power is cut"):
		m.cuts.Add(1)
	case !m.done():
		m.kills.Add(1)
	}
	return err
}

// take checks what the audit cannot: that a meter's reports agree with each other, and with the commands that were sent.
func (m *cMeter) take(r cmeter.Report) error {
	outcomes, heard := uint64(len(m.outcomes)-m.first), len(m.heard)
	switch {
	case r.Outcome != "" && r.Line == outcomes+1:
		m.outcomes = append(m.outcomes, r)
	case r.Outcome != "" && r.Line == outcomes && fmt.Sprint(r) == fmt.Sprint(m.outcomes[len(m.outcomes)-1]):
	case r.Event == "doubtful" && heard > 0 && r.Commit == m.heard[heard-1].Commit:
	case (r.Event == "command" || r.Event == "doubtful") && r.Payload == fmt.Sprint(heard):
		m.heard = append(m.heard, r)
		map[string]*atomic.Int64{"command": &m.commands, "doubtful": &m.doubtful}[r.Event].Add(1)
	default:
		return fmt.Errorf("it has reported %+v", r)
	}
	return nil
}

// reregister is the scenarios' action of that name: another client tries once to register with the meter's credential.
func (m *cMeter) reregister(ctx context.Context, edges []string) error {
	credential, err := client.LoadCredential(m.file(".pem"))
	if err = cmp.Or(err, link.Sleep(ctx, rand.N(scenario.Seconds(m.Duration)))); err != nil {
		return err
	}
	rival, err := client.New(client.Config{Edges: edges, Credential: credential})
	if err != nil {
		return err
	}
	defer rival.Kill()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if _, err := rival.Register(ctx); err == nil {
		m.rivals.Add(1)
	}
	return nil
}

func (m *cMeter) tally(t *testing.T) record.Device {
	tally := audit.Tally{Device: record.Device{ID: m.id}}
	for n, r := range m.outcomes {
		switch {
		case r.Outcome == string(record.Abandoned):
			tally.Ended(uint64(n), record.Abandoned)
		case r.Outcome != "stored":
			t.Errorf("write %d of %s is %s", n, m.name, r.Outcome)
			tally.Ended(uint64(n), record.Unknown)
		case r.Commit == 0:
			tally.Ended(uint64(n), record.ReplyLost)
		default:
			tally.Replied(uint64(n), audit.Reply{Commit: r.Commit, Offset: r.Offset, Session: r.Session, Request: 1})
		}
	}
	return tally.Device
}

// command sends each meter its commands, spread over the run.
func (f *cFleet) command(ctx context.Context, cluster *local.Cluster, meters []*cMeter) error {
	issued, err := cluster.Authority.Issue(pki.Identity{Name: "control", Role: pki.RoleGateway, Topics: []string{"commands/"}})
	if err != nil {
		return err
	}
	credential, err := client.ParseCredential(issued.PEM())
	if err != nil {
		return err
	}
	control, err := client.New(client.Config{Edges: cluster.Gateways(), Credential: credential})
	if err != nil {
		return err
	}
	defer control.Kill()
	var sending errgroup.Group
	for _, m := range meters {
		sending.Go(func() error {
			for n := range m.orders {
				if err := link.Sleep(ctx, rand.N(scenario.Seconds(f.Duration)/cMeterCommands)); err != nil {
					return err
				}
				if _, err := control.Publish(ctx, m.prefix()+"valve", fmt.Append(nil, n)); err != nil {
					return fmt.Errorf("command %d for %s: %w", n, m.name, err)
				}
			}
			return nil
		})
	}
	return sending.Wait()
}

func TestCMetersThatLosePowerPassTheAuditThroughEveryFault(t *testing.T) {
	library := cmeter.OpenSSL
	if os.Getenv(cmeter.MbedTLSVariable) != "" {
		library = cmeter.MbedTLS
	}
	f := &cFleet{programs: cmeter.Build(t, library), Plan: cMetersPlan(t), dir: t.TempDir()}
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Sessions: f.TableCap, Faults: true, Seed: f.Seed})
	var cutOff []*cmeter.Relay
	_, f.edges = troubledRelays(t, cluster)
	cutOff, f.cutOffEdges = troubledRelays(t, cluster)
	var meters []*cMeter
	for d := range f.Devices(0, 1) {
		meters = append(meters, f.newMeter(t, cluster, d))
	}
	watching, err := newObservers(t.Context(), f.Plan, cluster.Config, AllGroups)
	if err != nil {
		t.Fatal(err)
	}
	defer watching.close()

	f.start = time.Now()
	watching[0].Start(t.Context(), f.start)
	limited, cancel := context.WithTimeout(t.Context(), scenario.Seconds(f.Duration+f.Drain))
	defer cancel()
	parts, ctx := errgroup.WithContext(limited)
	gang := &gang{runner: &runner{Plan: f.Plan, own: cluster}, watching: watching, start: f.start, working: parts}
	parts.Go(func() error { return gang.run(ctx) })
	parts.Go(func() error { return f.command(ctx, cluster, meters) })
	parts.Go(func() error { return f.cutLinks(ctx, cutOff) })
	for i, m := range meters {
		parts.Go(func() error { return m.run(ctx) })
		if i%5 == 0 {
			parts.Go(func() error { return m.reregister(ctx, cluster.Gateways()) })
		}
	}
	if err := parts.Wait(); err != nil {
		t.Fatal(errors.Join(err, limited.Err()))
	}

	shard := f.record(cluster.Config, f.start)
	shard.Shard = &record.Shard{Of: 1, Groups: make([]record.Group, len(f.Groups))}
	for _, m := range meters {
		shard.Shard.Devices = append(shard.Shard.Devices, m.tally(t))
	}
	observed := f.record(cluster.Config, f.start)
	watching.finish(observed, func(_ int, o *observe.Observer) *record.Observer { return o.Finish(t.Context(), nil) })
	set, err := record.Gather([]*record.Record{shard, observed})
	if err != nil {
		t.Fatal(err)
	}
	if found := audit.Check(set); len(found) > 0 {
		t.Errorf("the audit has found %+v", found)
	}
	if f.kills.Load() == 0 || f.cuts.Load() == 0 {
		t.Error("no meter was killed, or none while it was saving")
	}
	t.Logf("%d meters on %s stored %d records through %d faults of the cluster, in %.0f s. They were killed %d times at random and %d times while saving. They ran %d commands, and reported %d more as doubtful. %d rivals registered with their credentials. Resets and vanishings abandoned %d writes.",
		len(meters), library, observed.Observer.Groups[0].Count, len(gang.saboteurs[0].faults), shard.Ended.Seconds(), f.kills.Load(), f.cuts.Load(), f.commands.Load(), f.doubtful.Load(), f.rivals.Load(), f.abandoned.Load())
}
