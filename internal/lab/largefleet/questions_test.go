package largefleet

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/heap"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/question"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A sharedState stands for the states of three replicas, which would take three times the memory. Its lock stands for the apply lane.
type sharedState struct {
	sync.Mutex
	*primary
	held, longest time.Duration
}

// An answerer is one of those replicas.
type answerer struct {
	admin.Backend
	index int
	state *sharedState
}

func (answerer) Date() time.Time           { return time.Now() }
func (answerer) Opening() bool             { return false }
func (answerer) Revoked(pki.Identity) bool { return false }

func (r answerer) Status(context.Context) (admin.Status, error) {
	return admin.Status{Index: r.index, Status: admin.Normal, IsPrimary: r.index == 0, Format: int(wire.LatestFormat), Commit: uint64(r.state.head.Last)}, nil
}

func (r answerer) Answer(_ context.Context, q *question.Question) (a question.Answer, err error) {
	for s, complete := r.state, false; err == nil && !complete; s.Unlock() {
		s.Lock()
		start := time.Now()
		complete, err = s.Answer(0, q, &a)
		s.held, s.longest = s.held+time.Since(start), max(s.longest, time.Since(start))
	}
	return a, err
}

// serve returns the folder of a cluster whose register has the fleet, and whose operators' ports answer from the state.
func (s *sharedState) serve(b *testing.B) (dir, list string) {
	c := localtest.Start(b, local.Options{Replicas: 3, Edges: 1})
	must(0, c.Edges[0].Kill())
	must(0, c.EachReplica((*local.Replica).Kill))
	for i, replica := range c.Config.Replicas {
		l, own := must(net.Listen("tcp", replica.Admin)), must(pki.Load(c.Config.CredentialPath(fmt.Sprint("replica-", i))))
		go func() {
			_ = admin.Serve(b.Context(), l, own, answerer{index: i, state: s}, slog.New(slog.DiscardHandler))
		}()
	}
	var grants []registry.Grant
	var names []byte
	for i := range *gateways {
		name := s.meters.name(i)
		names = append(append(names, name...), '\n')
		grants = append(grants, registry.Grant{Name: name, Role: pki.RoleGateway, Topics: []string{"meters/" + name + "/"}, Issued: 1.8e18, Lifetime: config.Duration{Duration: 43800 * time.Hour}})
		if len(grants) == 1<<16 || i == *gateways-1 {
			must(0, registry.Of(c.Config).Record(grants))
			grants = grants[:0]
		}
	}
	list = filepath.Join(b.TempDir(), "fleet.txt")
	must(0, os.WriteFile(list, names, 0o600))
	return c.Dir, list
}

// BenchmarkQuestions times the real command "gateways --silent". Of the fleet, a hundredth has
// never written, another has been silent for two hours, and the rest for ten minutes.
func BenchmarkQuestions(b *testing.B) {
	heap.PreferHugePages()
	heap.LimitGarbage()
	p := &primary{Broker: broker.New(), meters: newMeters(0, 1), head: vsr.Header{Last: 450e12, Clock: 1.8e12}}
	p.commit(1, func(dst []byte) ([]byte, int) {
		return appendBilling(broker.AppendInitialLimits(dst, broker.DefaultLimits()), wire.PositionOpen, 0, p.head.Last), 2
	})
	few, state := *gateways/100, &sharedState{primary: p}
	p.each(few, 2, (*meters).appendReading)
	p.head.Clock += 110 * 60e3
	p.each(*gateways-2*few, 2, func(m *meters, dst []byte, i int, heard wire.Commit) []byte {
		return m.appendReading(dst, few+i, heard)
	})
	p.head.Clock += 10 * 60e3
	p.commit(1, func(dst []byte) ([]byte, int) {
		return appendBilling(dst, wire.PositionAdvance, p.head.Last, p.head.Last), 1
	})

	dir, list := state.serve(b)
	run := func(unit string, silent int, args ...string) {
		var totals bytes.Buffer
		cmd := exec.Command(localtest.Binary(b), append([]string{"gateways", "--dir", dir}, args...)...)
		cmd.Stderr, state.held, state.longest = &totals, 0, 0
		start := time.Now()
		if err := cmd.Run(); err != nil || totals.String() != fmt.Sprintf("harrowgate: %d silent, %d never seen, 0 unknown\n", silent, few) {
			b.Fatalf("%v: %s", err, &totals)
		}
		b.ReportMetric(time.Since(start).Seconds(), unit)
		b.Logf("%s: %.1f, with %v of the command's processor time; applying was held for %v, at most %v at once",
			unit, time.Since(start).Seconds(), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime(), state.held, state.longest)
	}
	for range 3 {
		run("few-silent-s", few, "--silent", "1h")
	}
	run("all-silent-s", *gateways-few, "--silent", "1m")
	run("list-s", few, "--silent", "1h", "--list", list)

	var newest question.Answer
	start := time.Now()
	must(p.NewestRecords(0, &question.Question{Prefix: []byte("meters/meter-100001")}))(&newest)
	b.ReportMetric(time.Since(start).Seconds()*1e3, "topic-pass-ms")
	start = time.Now()
	lags := p.Lags(start)()
	b.ReportMetric(time.Since(start).Seconds()*1e3, "lags-ms")
	if b.ReportMetric(0, "ns/op"); len(newest.Topics) == 0 || len(lags) != 1 || lags[0].Bytes != 0 {
		b.Fatalf("%d bytes of topics, and the lags %+v", len(newest.Topics), lags)
	}
}
