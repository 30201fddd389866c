package largefleet

import (
	"cmp"
	"context"
	"flag"
	"hash"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/heap"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

var (
	budgetMiB = flag.Int64("budget", 0, "the disk budget in MiB (default 1 KiB for each gateway, which is small)")
	usual     = flag.Int("writes", 0, "how many writes the usual traffic has (default one for every two gateways)")
	rate      = flag.Int("rate", 200_000, "the usual writes a second")
	keptFile  = flag.String("keep", "", "a `file` that keeps the checkpoint for BenchmarkResume")
)

const entryCommands = 300 // about what fills an entry

// A primary logs entries and applies them, with their answers. It times only the applying.
type primary struct {
	*broker.Broker
	meters   *meters
	slowest  time.Duration // entry of any stage
	head     vsr.Header
	verdicts vsr.Op // are logged through here
	buf      []byte
	parts    [1]broker.Part
	control  bool        // its entries are made of control batches, which a primary first screens on the same lane
	answered hash.Hash32 // if set, it is given every answer

	spent, pause time.Duration // on all entries, and on the slowest
	late, wait   time.Duration // how far it is behind entries that fall due at rate, now and at worst
}

// commit has another core make and decode an entry, as a replica does, and then applies it.
func (p *primary) commit(commands int, body func(dst []byte) (_ []byte, numbers int)) {
	var e vsr.Entry
	var made atomic.Bool
	gap := time.Duration(commands) * time.Second / time.Duration(*rate)
	go func() {
		defer made.Store(true)
		buf, numbers := body(append(p.buf[:0], make([]byte, vsr.HeaderSize)...))
		if limits, due := new(p.Gauges()).Plan(1 << 40); due {
			buf, numbers = broker.AppendGrow(buf, limits), numbers+1
		}
		if p.buf, p.verdicts = p.AppendVerdicts(buf, p.verdicts, vsr.MaxBody); len(p.buf) > len(buf) {
			numbers++
		}
		h := &p.head
		e = vsr.Seal(vsr.Header{
			View: h.View, Op: h.Op + 1, Kind: vsr.KindBatch, Format: uint8(wire.LatestFormat), Time: h.Time + gap, Clock: h.Clock, Last: h.Last + wire.Commit(numbers), Numbers: uint32(numbers),
		}, p.buf)
		p.DecodeAhead(&e)
	}()
	for !made.Load() { // waiting in any other way would lend it this core
	}
	p.head, p.parts[0] = e.Header, broker.Part{Size: int(e.Length), Answers: p.parts[0].Answers[:0]}
	start := time.Now()
	if p.control {
		p.Screen(e.Body())
	}
	p.Apply(e, p.parts[:])
	took := time.Since(start)
	p.spent, p.pause, p.wait = p.spent+took, max(p.pause, took), max(p.wait, p.late+took)
	p.late = max(0, p.late+took-gap)
	if must(0, p.parts[0].Err); p.answered != nil {
		must(p.answered.Write(p.parts[0].Answers))
	}
}

// each commits an action for each of the first meters. Each uses so many commit numbers.
func (p *primary) each(count, numbers int, do action) int {
	for from := 0; from < count; from += entryCommands {
		n := min(entryCommands, count-from)
		p.commit(n, func(dst []byte) ([]byte, int) {
			for i := range n {
				dst = do(p.meters, dst, from+i, p.head.Last)
			}
			return appendBilling(dst, wire.PositionAdvance, p.head.Last, p.head.Last), n*numbers + 1
		})
	}
	return count
}

func (p *primary) issue(count int) int {
	for from := 0; from < count; from += entryCommands {
		p.commit(entryCommands, func(dst []byte) ([]byte, int) {
			var followers []broker.Follower
			for i := from; i < min(count, from+entryCommands); i++ {
				followers = append(followers, broker.Follower{Name: p.meters.name(i), Issued: 1.8e18 + uint64(i)*1e6, Prefixes: []string{p.meters.prefix(i)}})
			}
			return broker.AppendFollow(dst, 0, broker.RegisterMark{}, followers), 1
		})
	}
	return count
}

func (p *primary) stage(b *testing.B, name string, run func() (commands int)) {
	p.spent, p.pause, p.late, p.wait = 0, 0, 0, 0
	var commands int
	pprof.Do(b.Context(), pprof.Labels("stage", name), func(context.Context) { commands = max(1, run()) })
	p.slowest = max(p.slowest, p.pause)
	b.Logf("%-14s %5d ns a command; slowest entry %5.1f ms; longest wait %6.1f ms; peak %d MiB",
		name, int(p.spent)/commands, p.pause.Seconds()*1e3, p.wait.Seconds()*1e3, telemetry.PeakMemory()>>20)
}

// releaseAll has the sweep release every record, as it does on a full disk, and returns the number of topics.
// A topic takes its full memory only from its first release.
func (p *primary) releaseAll(usual broker.Limits) int {
	keep := func(limits broker.Limits) {
		p.commit(*rate, func(dst []byte) ([]byte, int) {
			return appendBilling(broker.AppendConfigure(dst, limits, broker.FieldKeepBytes), wire.PositionAdvance, p.head.Last, p.head.Last), 2
		})
	}
	keep(broker.Limits{})
	for range 2 { // the pass that is under way, and a whole one
		for first := true; first || p.Sweeping(); first = false {
			p.commit(*rate/200, func(dst []byte) ([]byte, int) { return dst, 0 })
		}
	}
	keep(usual)
	return p.Stats().Topics
}

// checkpoint writes one while the usual traffic goes on.
func (p *primary) checkpoint(b *testing.B, file io.Writer) {
	p.stage(b, "checkpoint", func() (commands int) {
		start, written := time.Now(), make(chan int64, 1)
		snapshot := p.Snapshot()
		p.pause, p.late = time.Since(start), time.Since(start)
		go func() { written <- must(snapshot.WriteTo(file)) }()
		for len(written) == 0 {
			commands += p.each(entryCommands, 2, usualTraffic)
			time.Sleep(time.Duration(commands)*time.Second/time.Duration(*rate) - time.Since(start))
		}
		b.ReportMetric(time.Since(start).Seconds(), "write-s")
		b.ReportMetric(float64(<-written>>20), "file-MiB")
		return commands
	})
}

// BenchmarkState installs the fleet, and then applies its usual traffic and writes a checkpoint meanwhile.
// For each stage it reports the apply loop's time for a command, the slowest entry, and the longest wait at the usual rate.
func BenchmarkState(b *testing.B) {
	heap.PreferHugePages()
	heap.LimitGarbage()
	m, limits := newMeters(0, 1), broker.DefaultLimits()
	if limits.KeepBytes = *budgetMiB << 20 / 4; *budgetMiB == 0 {
		limits.KeepBytes = int64(*gateways) * 1024 / 4
	}
	if *usual == 0 {
		*usual = *gateways / 2
	}
	p := &primary{Broker: broker.New(), meters: m, head: vsr.Header{Last: 450e12}} // commit numbers begin at the date
	p.commit(1, func(dst []byte) ([]byte, int) {
		return appendBilling(broker.AppendInitialLimits(dst, limits), wire.PositionOpen, 0, p.head.Last), 2
	})
	stage := func(name string, run func() int) { p.stage(b, name, run) }
	stage("hold", func() int { return p.issue(m.share(*listening)) })
	stage("listen", func() int { return p.each(m.share(*listening), 1, (*meters).appendListen) })
	stage("install", func() int {
		return p.each(*gateways, 2, (*meters).appendReading) + p.each(m.share(*commanded), 2, (*meters).appendCommand)
	})
	stage("confirm", func() int { return p.each(m.share(min(*commanded, *listening)), 1, (*meters).appendConfirm) })
	installed := p.head.Last
	stage("sweep", func() int { return p.releaseAll(limits) })
	stage("usual", func() int { return p.each(*usual, 2, usualTraffic) })
	b.ReportMetric(float64(p.spent)/float64(*usual), "ns/op")

	file := must(os.Create(cmp.Or(*keptFile, filepath.Join(b.TempDir(), "checkpoint"))))
	p.checkpoint(b, file)
	s := p.Stats()
	if s.Floor < installed && *listening >= *commanded || s.Table.Counts.Applied != uint64(m.writes) || s.Table.Counts.Forgotten != 0 || s.Consumers != m.share(*listening)+1 || s.Topics != *gateways+m.share(*commanded) {
		b.Fatalf("after %d writes: %+v", m.writes, s)
	}
	b.ReportMetric(p.slowest.Seconds()*1e3, "pause-ms")
	b.ReportMetric(float64(telemetry.PeakMemory()>>20), "peak-MiB")
	b.ReportMetric(float64(s.RetainedBytes>>20), "log-MiB")

	*p = primary{}
	debug.FreeOSMemory()
	must(file.Seek(0, io.SeekStart))
	load(b, file)
}

// BenchmarkResume goes on from the checkpoint of a BenchmarkState that was given -keep, which is much quicker than installing the fleet again.
func BenchmarkResume(b *testing.B) {
	if *keptFile == "" {
		b.Skip("it needs -keep")
	}
	heap.PreferHugePages()
	heap.LimitGarbage()
	p := &primary{Broker: load(b, must(os.Open(*keptFile))), meters: newMeters(0, 1)}
	before, writes := p.Stats(), cmp.Or(*usual, *gateways/2)
	p.head, p.verdicts = vsr.Header{Op: before.Op, Last: before.Commit, Time: before.Time + session.TakeoverIdle}, 0
	if *budgetMiB != 0 {
		p.commit(1, func(dst []byte) ([]byte, int) {
			return broker.AppendConfigure(dst, broker.Limits{KeepBytes: *budgetMiB << 20 / 4}, broker.FieldKeepBytes), 1
		})
	}
	p.stage(b, "usual", func() int { return p.each(writes, 2, usualTraffic) })
	b.ReportMetric(float64(p.spent)/float64(writes), "ns/op")
	b.Logf("the digest is %x", p.Digest())
	p.checkpoint(b, io.Discard)
	if applied := p.Stats().Table.Counts.Applied - before.Table.Counts.Applied; applied != uint64(p.meters.writes) {
		b.Fatalf("%d of %d writes were applied", applied, p.meters.writes)
	}
	b.ReportMetric(float64(telemetry.PeakMemory()>>20), "peak-MiB")
}

func load(b *testing.B, file *os.File) *broker.Broker {
	start := time.Now()
	loaded := must(broker.Load(file))
	b.ReportMetric(time.Since(start).Seconds(), "load-s")
	must(0, file.Close())
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "loaded-MiB")
	if topics := loaded.Stats().Topics; topics < *gateways {
		b.Fatalf("it loaded %d topics", topics)
	}
	return loaded
}
