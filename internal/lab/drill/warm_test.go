package drill

import (
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/audited"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/drill/report"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// sleepyFleet has far more gateways than slots, so that none keeps its session from one write to the next.
const sleepyFleet = `
table_cap = 10
drain = 40
[[consumer]]
name = "c"
[[group]]
name = "g"
count = 200
arrival = "periodic"
interval = 1.5
burst = 2
depth = 4
topic_choice = "own"
payload = [[20, 16, 300], [1, 2000, 3000]]
rtt = [0.01, 0.05]
loss = [0.01, 0.02]
duplicate = 0.05
`

func warmPlan(t *testing.T, fleet string, duration int, events ...string) *Plan {
	t.Helper()
	p, err := NewPlan(fleetFile(t, fleet, duration, events...), scenario.Overrides{Warm: true})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestWarmGatewaysMeetEveryEvent(t *testing.T) {
	t.Parallel()
	r := run(t, warmPlan(t, sleepyFleet+"start = [0, 1]\nbacklog = [0, 1]\n", 6,
		"[0,2] outage g; length = [0, 2]; fraction = 0.5", "0 disconnect g; every = 4; length = [0, 0.3]", "[0,4] reboot g; length = [0, 1]; every = 3",
		"[1,3] reregister g; fraction = 0.05", "1 surge g; length = 1; factor = 3", "2 kill primary; length = 1",
	), Options{Shards: 3, Replicas: 3})
	expectAllAcknowledged(t, r)
	if w := r.Runner.Warm; w.Gateways < 160 || w.Written != w.Gateways || r.Groups["g"].ReturnFirstAck == nil || r.Clients.Retransmits == 0 {
		t.Errorf("%+v, %+v", w, r.Clients)
	}
}

// A reset takes a gateway's ticket. It must then shake hands, and keep the new one.
func TestWarmGatewaysThatLoseTheirTicketsGetNewOnes(t *testing.T) {
	t.Parallel()
	r := run(t, warmPlan(t, sleepyFleet, 8, "[0.5,1] reset g; length = 0.2", "[6,8] vanish g; fraction = 0.3"), Options{Replicas: 3})
	// Each has a handshake after its reset, and the 12 whole clients one before. Without a saved ticket each later write would take another.
	if c := r.Clients.Connections; !r.Passed || c < 200 || c > 500 {
		t.Errorf("%d connections, %+v, violations %+v", c, r.Writes, r.Violations)
	}
}

func TestWarmRunLosesASiteInEveryGroup(t *testing.T) {
	t.Parallel()
	const orders = "[[group]]\nname = 'orders'\ncount = 20\nkind = 'command'\ninterval = 0.1\ntopic_choice = 'each'\n" +
		"[[listeners]]\nname = 'l'\nsource = 'orders'\ngateways = 'g'\n"
	r := run(t, warmPlan(t, "sites = 3\n"+sleepyFleet+orders, 5, "2 power_loss site_of_primary; length = 1"), Options{Replicas: 3, ReplicationGroups: 2})
	expectAllAcknowledged(t, r)
	if heard := r.Listeners["l"].Records; heard != r.Groups["orders"].Writes.Acknowledged || heard < 190 || heard > 200 {
		t.Errorf("the listeners heard %d commands", heard)
	}
	var faults []string
	for _, f := range r.Faults {
		faults = append(faults, f.What)
	}
	slices.Sort(faults)
	if len(faults) != 3 {
		t.Fatalf("faults: %q", faults)
	}
	site := strings.TrimPrefix(faults[0], "power_loss edge ")
	if !slices.Contains(faults, "power_loss replica "+site+" (the primary) in group 0") || !strings.Contains(faults[1], "replica "+site) || !strings.Contains(faults[2], "replica "+site) {
		t.Errorf("faults: %q", faults)
	}
}

func TestARunThatMeetsAFixedLimitOnTopicsDoesNotPass(t *testing.T) {
	t.Parallel()
	const fleet = "[[group]]\nname = 'g'\ncount = 4194304\narrival = 'periodic'\ninterval = 2\ntopic_choice = 'own'\n"
	p, err := NewPlan(fleetFile(t, fleet, 2), scenario.Overrides{Warm: true, Scale: 1.0 / 16384, TableCap: 1000})
	if err != nil {
		t.Fatal(err)
	}
	// There are 256 gateways.
	if r := run(t, p, Options{Replicas: 3, Topics: 128}); r.Passed || len(r.Violations) > 0 || r.Writes.Rejected != 128 {
		t.Errorf("%+v, violations %+v", r.Writes, r.Violations)
	}
}

func TestTopicsThatDoNotScaleKeepTheirRoom(t *testing.T) {
	p, err := NewPlan("million", scenario.Overrides{Scale: 1.0 / 1024})
	if err != nil {
		t.Fatal(err)
	}
	limits := config.Limits{Receipts: 1 << 20, Topics: 11_024 + 1<<20}
	if p.scaleLimits(&limits); limits.Receipts != 1024 || limits.Topics != 11_024+1024 {
		t.Errorf("got %+v", limits)
	}
}

// With the cluster gone for good, a warm run still accounts for every write.
func TestWarmWritesThatNeverFinishArePending(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Replicas: 3, Sessions: 10})
	p := warmPlan(t, strings.Replace(sleepyFleet, "drain = 40", "drain = 0", 1), 2)
	r, err := Shard(t.Context(), p, cluster.Config, 0, 1, time.Now().Add(time.Minute), func() (time.Time, error) {
		return time.Now(), local.Each(cluster.Edges, (*local.Node).Kill)
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range r.Shard.Devices {
		if want := []record.Exception{{Count: p.Gateway(0, d.ID.Index()).Writes(), Outcome: record.Pending}}; !slices.Equal(d.Exceptions, want) {
			t.Fatalf("%s: %+v", p.Name(d.ID), d)
		}
	}
	if len(r.Shard.Devices) != 200 {
		t.Errorf("%d gateways are accounted for", len(r.Shard.Devices))
	}
}

// The parts run as they do on separate machines, so the observer also reads the writes from before the run. The test then
// reads the real log, spoils one write of a gateway that slept, and audits that against what the real shards were told.
func TestWarmAuditCatchesALostADoubledAndAReorderedWrite(t *testing.T) {
	t.Parallel()
	cluster, p := localtest.Start(t, local.Options{Replicas: 3, Sessions: 10}), warmPlan(t, sleepyFleet, 4)
	const shards = 2
	start, files := time.Now().Add(8*time.Second), make([][]byte, shards+1)
	var wg sync.WaitGroup
	for i := range files {
		wg.Go(func() {
			var r *record.Record
			var err error
			if i < shards {
				r, err = Shard(t.Context(), p, cluster.Config, i, shards, start, func() (time.Time, error) { return start, nil })
			} else {
				r, err = Observe(t.Context(), p, cluster.Config, AllGroups, start, false, false, io.Discard)
			}
			if err == nil {
				files[i], err = r.Encode()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	if wg.Wait(); t.Failed() {
		return
	}
	gather := func() *record.Set {
		records := make([]*record.Record, len(files))
		for i, file := range files {
			records[i], _ = record.Decode(file)
		}
		set, err := record.Gather(records)
		if err != nil {
			t.Fatal(err)
		}
		return set
	}
	r := report.New(gather())
	t.Log(r.Summary())
	expectAllAcknowledged(t, r)

	log := readLog(t, cluster)
	const victim = scenario.ID(5)
	find := func(n uint64) int {
		return slices.IndexFunc(log, func(r audit.Record) bool {
			id, number, _ := scenario.Identify(r.Payload)
			return id == victim && number == n
		})
	}
	if p.Whole(0, victim.Index()) || r.Runner.Warm.Written == 0 || len(log) < int(r.Records)+r.Runner.Warm.Written {
		t.Fatalf("the log has %d records, and the run %d; %+v", len(log), r.Records, r.Runner.Warm)
	}
	first, later := find(1), find(2) // a sleep lies between them
	for want, spoil := range map[string]func(log []audit.Record) []audit.Record{
		"":         func(log []audit.Record) []audit.Record { return log },
		audit.Lost: func(log []audit.Record) []audit.Record { return slices.Delete(log, first, first+1) },
		audit.Doubled: func(log []audit.Record) []audit.Record {
			again := log[first]
			again.Commit = log[len(log)-1].Commit + 1
			return append(log, again)
		},
		audit.Reordered: func(log []audit.Record) []audit.Record {
			log[first].Payload, log[later].Payload = log[later].Payload, log[first].Payload
			return log
		},
	} {
		set, ledger := gather(), audit.NewLedger(p.Scenario)
		for _, r := range spoil(slices.Clone(log)) {
			ledger.Add(&r)
		}
		set.Observer.Groups = nil
		ledger.Close(set.Observer)
		found := audit.Check(set)
		if caught := slices.ContainsFunc(found, func(f record.Finding) bool {
			return f.Kind == want && f.Count == 1 && strings.Contains(f.Examples[0], p.Name(victim))
		}); caught != (len(found) > 0) || caught != (want != "") {
			t.Errorf("want %q, got %+v", want, found)
		}
	}
}

func readLog(t *testing.T, cluster *local.Cluster) (log []audit.Record) {
	t.Helper()
	credential, err := cluster.Authority.Issue(pki.Identity{Name: "reader", Role: pki.RoleConsumer})
	if err != nil {
		t.Fatal(err)
	}
	reader, err := client.NewConsumer(client.ConsumerConfig{Edges: cluster.Gateways(), Transport: &client.TLSTransport{Config: credential.ClientTLS(pki.RoleEdge)}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = reader.Close() }()
	for ctx := localtest.Context(t); ; {
		batch, err := reader.Next(ctx)
		if err != nil {
			t.Fatal(err)
		}
		for i := range batch.Records {
			r := *audited.Record(&batch.Records[i])
			r.Payload = slices.Clone(r.Payload)
			log = append(log, r)
		}
		if batch.CaughtUp {
			return log
		}
	}
}
