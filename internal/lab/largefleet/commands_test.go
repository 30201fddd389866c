package largefleet

import (
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/base/heap"
	"corvale.example/harrowgate/internal/proto/commanding"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func appendFleetRequest(dst []byte, m *wire.FleetRequest, heard wire.Commit) []byte {
	c := wire.Command{Kind: wire.KindFleet, Gateway: true, Heard: heard, Key: wire.KeyOf("room"), Name: []byte("room"), Body: wire.Frame(m.Append(nil)).Body()}
	return c.Append(dst)
}

// ask commits a request about a fleet command, and returns the answer.
func (p *primary) ask(m *wire.FleetRequest) (a wire.FleetAnswer) {
	p.commit(entryCommands, func(dst []byte) ([]byte, int) { return appendFleetRequest(dst, m, p.head.Last), m.Numbers() })
	must(0, a.Decode(wire.Frame(p.parts[0].Answers).Body()))
	return a
}

// positioned returns the answers to some operations on positions, which must all have succeeded.
func positioned(frames []byte) (answers []wire.Positioned) {
	for len(frames) > 0 {
		frame, rest, err := wire.NextAnswer(frames)
		var a wire.Positioned
		if must(0, err); a.Decode(frame.Body()) != nil || a.Result != wire.OK {
			panic(fmt.Sprintf("a position was answered %+v", a))
		}
		answers, frames = append(answers, a), rest
	}
	return answers
}

// BenchmarkFleetCommand gives the apply lane's time for each recipient of a fleet command, in a group that has only commands:
// to store its record, to review it once, to permit its hand-over, and to take its confirmation. The first command makes
// the recipients' topics, and the second finds them. A third command is a separate write for each.
// Builds that agree print the same digest and the same sum of all answers.
func BenchmarkFleetCommand(b *testing.B) {
	heap.PreferHugePages()
	heap.LimitGarbage()
	m, limits := newMeters(0, 1), broker.DefaultLimits()
	limits.Topics, limits.KeepBytes = 8**gateways, 1<<40
	p := &primary{Broker: broker.New(), meters: m, head: vsr.Header{Last: 450e12}, answered: crc32.NewIEEE()}
	p.commit(1, func(dst []byte) ([]byte, int) {
		return appendBilling(broker.AppendInitialLimits(dst, limits), wire.PositionOpen, 0, p.head.Last), 2
	})
	listeners := m.share(*listening)
	p.issue(listeners)
	var opened []wire.Positioned
	for from := 0; from < listeners; from += entryCommands {
		n := min(entryCommands, listeners-from)
		p.each(n, 1, func(m *meters, dst []byte, i int, heard wire.Commit) []byte {
			return m.appendListen(dst, from+i, heard)
		})
		opened = append(opened, positioned(p.parts[0].Answers)[:n]...)
	}

	p.control = true
	recipients := m.random.Perm(listeners)[:m.share(min(*commanded, *listening))]
	for _, id := range []string{"first", "second"} {
		p.broadcast(b, id, recipients, opened)
	}
	p.writeSeparately(b, recipients, opened)
	b.ReportMetric(0, "ns/op")
	b.Logf("the digest is %x, and the sum of the answers %x", p.Digest(), p.answered.Sum32())
}

func (p *primary) broadcast(b *testing.B, id string, recipients []int, opened []wire.Positioned) {
	m := p.meters
	names, commits := make([]string, len(recipients)), []wire.Commit{}
	for i, meter := range recipients {
		names[i] = m.name(meter)
	}
	plan, total := must(commanding.NewPlan(id, "commands/{name}/shed", names, m.noise[:48], nil)), 0.0
	stage := func(name string, run func()) {
		p.stage(b, id+" "+name, func() int { run(); return len(names) })
		total += float64(p.spent) / float64(len(names))
	}
	stage("send", func() {
		for _, part := range plan.Parts {
			for i := range wire.Commit(part.Count) {
				commits = append(commits, p.head.Last+1+i)
			}
			if a := p.ask(&wire.FleetRequest{Op: wire.FleetSend, ID: plan.ID, Part: part}); a.Result != wire.OK || len(a.Data) > 0 {
				b.Fatalf("a part was answered %+v", a)
			}
		}
	})
	status, order := &wire.FleetRequest{Op: wire.FleetStatus, ID: plan.ID}, m.random.Perm(len(names))
	stage("review", func() {
		for p.ask(status); p.Reviewing(); {
			p.commit(entryCommands, func(dst []byte) ([]byte, int) { return dst, 0 })
		}
	})
	stage("permit", func() {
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
			meter := recipients[order[i]]
			return m.appendBriefConfirm(dst, meter, &opened[meter], commits[order[i]], heard)
		})
	})
	if b.ReportMetric(total, id+"-ns"); int(p.ask(status).Counts[wire.FateDelivered]) != len(names) {
		b.Fatalf("of %d recipients: %+v", len(names), p.ask(status))
	}
}

// writeSeparately has one session write a command to a new topic of each recipient.
func (p *primary) writeSeparately(b *testing.B, recipients []int, opened []wire.Positioned) {
	m, next, commits := p.meters, wire.RequestNum(1), []wire.Commit{}
	submit := func(dst []byte, s *wire.Submit) []byte {
		c := wire.Command{Gateway: true, Heard: p.head.Last, Name: []byte("room")}
		c.Pack(s, nil)
		return c.Append(dst)
	}
	p.control = false
	id := wire.SessionID(p.head.Last + 1)
	p.commit(1, func(dst []byte) ([]byte, int) {
		return submit(dst, &wire.Submit{Nonce: wire.Nonce{1}, Since: p.head.Last, Window: wire.MaxWindow}), 1
	})
	p.stage(b, "separate write", func() int {
		for entry := range slices.Chunk(recipients, entryCommands) {
			p.commit(len(entry), func(dst []byte) ([]byte, int) {
				for i, meter := range entry {
					write := wire.Write{Checksum: 1, Topic: m.appendName(nil, "commands/", meter, "/price"), Payload: m.noise[:48]}
					dst = submit(dst, &wire.Submit{Session: id, First: next, Writes: []wire.Write{write}})
					next, commits = next+1, append(commits, p.head.Last+1+wire.Commit(i))
				}
				return dst, len(entry)
			})
		}
		return len(recipients)
	})
	spent, order := p.spent, m.random.Perm(len(recipients))
	p.control = true
	p.stage(b, "separate confirm", func() int {
		return p.each(len(order), 1, func(m *meters, dst []byte, i int, heard wire.Commit) []byte {
			meter := recipients[order[i]]
			return m.appendBriefConfirm(dst, meter, &opened[meter], commits[order[i]], heard)
		})
	})
	b.ReportMetric(float64(spent+p.spent)/float64(len(recipients)), "separate-ns")
	if positioned(p.parts[0].Answers); p.Stats().Table.Counts.Applied != uint64(len(recipients)) {
		b.Fatalf("of %d writes: %+v", len(recipients), p.Stats())
	}
}
