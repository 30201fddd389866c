package largefleet

import (
	"cmp"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/heap"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A backlog is entries of the usual traffic that wait together, so that they are applied without a pause.
type backlog [64]vsr.Entry

// apply makes the entries, and then times their applying while another core decodes ahead. It returns the number of writes.
func (entries *backlog) apply(p *primary) int {
	heard := p.head.Last
	for i := range entries {
		buf, numbers := slices.Grow(entries[i].Bytes[:0], vsr.HeaderSize)[:vsr.HeaderSize], 2*entryCommands+1
		for range entryCommands {
			buf = usualTraffic(p.meters, buf, 0, heard)
		}
		commands := appendBilling(buf, wire.PositionAdvance, heard, heard)
		if buf, p.verdicts = p.AppendVerdicts(commands, p.verdicts, vsr.MaxBody/2); len(buf) > len(commands) {
			numbers++
		}
		h := p.head
		h.Op, h.Time, h.Last, h.Numbers = h.Op+1, h.Time+entryCommands*time.Second/time.Duration(*rate), h.Last+wire.Commit(numbers), uint32(numbers)
		entries[i] = vsr.Seal(h, buf)
		p.head = entries[i].Header
	}
	var decoding sync.WaitGroup
	start := time.Now()
	decoding.Go(func() {
		for i := 1; i < len(entries); i++ {
			p.DecodeAhead(&entries[i])
		}
	})
	for _, e := range entries {
		began := time.Now()
		p.parts[0] = broker.Part{Size: int(e.Length), Answers: p.parts[0].Answers[:0]}
		p.Apply(e, p.parts[:])
		p.pause = max(p.pause, time.Since(began))
	}
	p.Stats() // it waits for what the last entry has left to another goroutine
	decoding.Wait()
	p.spent += time.Since(start)
	return len(entries) * entryCommands
}

// BenchmarkSweep times an apply loop that is never idle: before the log has outgrown its share of the disk,
// while the sweep releases each topic's first record, afterwards, and then while a checkpoint is written too.
func BenchmarkSweep(b *testing.B) {
	heap.PreferHugePages()
	heap.LimitGarbage()
	m, limits := newMeters(0, 1), broker.DefaultLimits()
	limits.KeepBytes = cmp.Or(*budgetMiB<<20, int64(*gateways)*2048) / 4
	p := &primary{Broker: broker.New(), meters: m, head: vsr.Header{Last: 450e12}}
	p.commit(1, func(dst []byte) ([]byte, int) {
		return appendBilling(broker.AppendInitialLimits(dst, limits), wire.PositionOpen, 0, p.head.Last), 2
	})
	p.issue(m.share(*listening))
	p.each(m.share(*listening), 1, (*meters).appendListen)
	m.noise = m.noise[:61] // short first writes, as in a drill, put the most new topics in a stretch of log
	p.each(*gateways, 2, (*meters).appendReading)
	m.noise = m.noise[:cap(m.noise)]
	installed, entries := p.head.Last, new(backlog)
	stage := func(name string, more func(writes int) bool) {
		p.stage(b, name, func() (writes int) {
			for more(writes) {
				writes += entries.apply(p)
			}
			b.ReportMetric(float64(p.spent)/float64(writes), name+"-ns")
			return writes
		})
	}
	stage("roomy", func(int) bool { return p.Stats().RetainedBytes < limits.KeepBytes })
	stage("first", func(int) bool { return p.Floor() < installed })
	stage("later", func(writes int) bool { return writes < *gateways })
	b.Logf("the digest is %x", p.Digest())
	snapshot, written := p.Snapshot(), make(chan int64, 1)
	go func() { written <- must(snapshot.WriteTo(io.Discard)) }()
	stage("checkpoint", func(int) bool { return len(written) == 0 })
	if s := p.Stats(); s.Table.Counts.Applied != uint64(m.writes) {
		b.Fatalf("after %d writes: %+v", m.writes, s)
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkDrain times the sweep on a full disk whose consumer has stopped: its first pass, which
// enters every topic in the ledger, and the passes that follow a commit of a quarter of the backlog and of all of it.
func BenchmarkDrain(b *testing.B) {
	heap.PreferHugePages()
	heap.LimitGarbage()
	m, limits := newMeters(0, 1), broker.DefaultLimits()
	p := &primary{Broker: broker.New(), meters: m, head: vsr.Header{Last: 450e12}}
	began := p.head.Last
	limits.KeepBytes = 1 << 50
	p.commit(1, func(dst []byte) ([]byte, int) {
		return appendBilling(broker.AppendInitialLimits(dst, limits), wire.PositionOpen, 0, began), 2
	})
	p.issue(m.share(*listening))
	for range 2 {
		for from := 0; from < *gateways; from += entryCommands {
			n := min(entryCommands, *gateways-from)
			p.commit(n, func(dst []byte) ([]byte, int) {
				for i := range n {
					dst = m.appendReading(dst, int(int64(from+i)*1_000_003%int64(*gateways)), p.head.Last)
				}
				return dst, 2 * n
			})
		}
	}
	end := p.head.Last
	pass := func(name string, command func(dst []byte) []byte) {
		var entries int
		p.stage(b, name, func() int {
			p.commit(1, func(dst []byte) ([]byte, int) { return command(dst), 1 })
			for ; entries == 0 || p.Sweeping(); entries++ {
				p.commit(1, func(dst []byte) ([]byte, int) { return dst, 0 })
			}
			return p.Stats().Topics
		})
		b.ReportMetric(p.spent.Seconds(), name+"-s")
		b.ReportMetric(float64(entries), name+"-entries")
	}
	advance := func(to wire.Commit) func([]byte) []byte {
		return func(dst []byte) []byte { return appendBilling(dst, wire.PositionAdvance, to, p.head.Last) }
	}
	pass("rest", func(dst []byte) []byte { return broker.AppendFull(dst, true) })
	pass("first", advance(began+1))
	pass("quarter", advance(began+(end-began)/4))
	pass("all", advance(end))
	if p.Floor() < end-(end-began)/100 {
		b.Fatalf("the floor is %d of %d", p.Floor()-began, end-began)
	}
	b.ReportMetric(0, "ns/op")
}
