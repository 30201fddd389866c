package largefleet

import (
	"testing"

	"corvale.example/harrowgate/internal/base/heap"
	"corvale.example/harrowgate/internal/proto/commanding"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// ask commits a request about a fleet command, and returns the answer.
func (p *primary) ask(m *wire.FleetRequest) (a wire.FleetAnswer) {
	p.commit(entryCommands, func(dst []byte) ([]byte, int) {
		c := wire.Command{Kind: wire.KindFleet, Gateway: true, Heard: p.head.Last, Key: wire.KeyOf("room"), Name: []byte("room"), Body: wire.Frame(m.Append(nil)).Body()}
		return c.Append(dst), m.Numbers()
	})
	must(0, a.Decode(wire.Frame(p.parts[0].Answers).Body()))
	return a
}

// BenchmarkFleetCommand gives the apply loop's time for each recipient of a fleet command: to store
// its record, to permit its hand-over, and to take its confirmation. The sender asks for the status meanwhile.
func BenchmarkFleetCommand(b *testing.B) {
	heap.PreferHugePages()
	heap.LimitGarbage()
	m, limits := newMeters(0, 1), broker.DefaultLimits()
	limits.Topics, limits.KeepBytes = 8**gateways, 1<<40
	p := &primary{Broker: broker.New(), meters: m, head: vsr.Header{Last: 450e12}}
	p.commit(1, func(dst []byte) ([]byte, int) {
		return appendBilling(broker.AppendInitialLimits(dst, limits), wire.PositionOpen, 0, p.head.Last), 2
	})
	p.issue(m.share(*listening))
	p.each(m.share(*listening), 1, (*meters).appendListen)
	p.each(*gateways, 2, (*meters).appendReading)

	recipients := m.random.Perm(m.share(*listening))[:m.share(min(*commanded, *listening))]
	names, commits := make([]string, len(recipients)), []wire.Commit{}
	for i, meter := range recipients {
		names[i] = m.name(meter)
	}
	plan := must(commanding.NewPlan("shed", "commands/{name}/shed", names, m.noise[:48], nil))
	stage := func(name string, run func()) {
		p.stage(b, name, func() int { run(); return len(names) })
		b.ReportMetric(float64(p.spent)/float64(len(names)), name+"-ns")
	}
	stage("send", func() {
		for _, part := range plan.Parts {
			for i := range wire.Commit(part.Count) {
				commits = append(commits, p.head.Last+1+i)
			}
			p.ask(&wire.FleetRequest{Op: wire.FleetSend, ID: plan.ID, Part: part})
		}
	})
	status, order := &wire.FleetRequest{Op: wire.FleetStatus, ID: plan.ID}, m.random.Perm(len(names))
	p.control = true
	stage("hand-over", func() {
		for from := 0; from < len(order); from += entryCommands {
			if from%(100*entryCommands) == 0 {
				p.ask(status)
			}
			var list wire.HandOver
			for _, i := range order[from:min(len(order), from+entryCommands)] {
				list = list.Add(wire.Handing{Commit: commits[i], Reader: wire.ReaderOf(wire.KeyOf(names[i]))})
			}
			p.commit(list.Len(), func(dst []byte) ([]byte, int) {
				return (&wire.Command{Kind: wire.KindHandOver, Body: list}).Append(dst), 1
			})
		}
	})
	stage("confirm", func() {
		p.each(len(order), 1, func(m *meters, dst []byte, i int, heard wire.Commit) []byte {
			return m.appendConfirm(dst, recipients[order[i]], heard)
		})
	})
	if b.ReportMetric(0, "ns/op"); int(p.ask(status).Counts[wire.FateDelivered]) != len(names) {
		b.Fatalf("of %d recipients: %+v", len(names), p.ask(status))
	}
}
