package test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
)

// BenchmarkLosingARegion kills every node of a cluster and its backup process while 300 gateways write, and promotes the standby.
// It fails if a write is doubled, and reports how long before the kill the oldest missing write was acknowledged.
func BenchmarkLosingARegion(b *testing.B) {
	const load = 20 * time.Second
	east, to := &cluster{localtest.Start(b, local.Options{Replicas: 5, Edges: 2, OnCrash: func(local.Crash) {}}), b}, b.TempDir()
	endBackup := east.background("backup", "--follow", "--to", to)
	began := east.awaitBackup(to)
	west := east.warmStandby(to)
	west.awaitStandby(began)
	fleet := east.startRoamingFleet(300, slices.Concat(west.Gateways(), east.Gateways()))
	fleet.advance()
	warm := len(fleet.acknowledged())
	time.Sleep(load)
	b.ReportMetric(float64(len(fleet.acknowledged())-warm)/load.Seconds(), "writes/s")

	_ = endBackup(syscall.SIGKILL)
	east.must(east.EachReplica((*local.Replica).Kill), local.Each(east.Edges, (*local.Node).Kill))
	lost := time.Now()
	west.command(argv("promote --replace-parent"))
	promoted := time.Now()
	fleet.advance()
	b.ReportMetric(promoted.Sub(lost).Seconds(), "promote-s")
	b.ReportMetric(time.Since(promoted).Seconds(), "return-s")
	west.ready()
	west.finishRestore()
	fleet.stop()

	copies := map[string]int{}
	for _, payload := range strings.Fields(west.command(argv("consume t --timeout 50s"))) {
		copies[payload]++
	}
	missing, oldest := 0, lost
	for payload, outcome := range fleet.outcomes.Range {
		err, _ := outcome.(error)
		at, acknowledged := fleet.ackedAt.Load(payload)
		switch n := copies[payload.(string)]; {
		case n > 1 || err != nil && !errors.Is(err, client.ErrUnknown) || acknowledged && n == 0 && at.(time.Time).After(promoted):
			b.Errorf("%s ended with %v, and the standby has it %d times", payload, err, n)
		case acknowledged && n == 0:
			if missing++; at.(time.Time).Before(oldest) {
				oldest = at.(time.Time)
			}
		}
	}
	b.ReportMetric(float64(missing), "missing")
	b.ReportMetric(lost.Sub(oldest).Seconds(), "missing-s")
	b.ReportMetric(0, "ns/op")
}
