package broker

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A bench applies a fleet's entries as a primary would, and times only Apply.
type bench struct {
	*fleet
	*Broker
	buf   []byte
	parts [1]Part

	// With elsewhere, each entry comes from another core's cache, as a replica's do.
	// With decodeAhead too, that core has decoded it.
	elsewhere, decodeAhead bool
}

func newBench(f *fleet, limits Limits) *bench {
	return &bench{fleet: f, Broker: f.start(limits).Broker}
}

// entryVisits is a millisecond of traffic at 150,000 visits a second.
const entryVisits = 150

// applyNext applies a millisecond of traffic.
func (x *bench) applyNext() time.Duration {
	var e vsr.Entry
	var made atomic.Bool
	prepare := func() {
		if e = x.entry(x.buf, x.Broker, x.rate/1000); x.decodeAhead {
			x.DecodeAhead(&e)
		}
		made.Store(true)
	}
	if x.elsewhere {
		go prepare()
	} else {
		prepare()
	}
	for !made.Load() { // waiting in any other way would lend it this core
	}
	x.buf, x.parts[0] = e.Bytes, Part{Size: int(e.Length), Answers: x.parts[0].Answers[:0]}
	start := time.Now()
	x.Apply(e, x.parts[:])
	return time.Since(start)
}

func (x *bench) run(visits int) (spent time.Duration) {
	for range visits * 1000 / x.rate {
		spent += x.applyNext()
	}
	return spent
}

func (x *bench) requireAllApplied(b *testing.B) {
	if c := x.table.Stats().Counts; c.Applied != uint64(x.turn*x.writes) {
		b.Fatalf("%d visits: %+v", x.turn, c)
	}
}

// BenchmarkApply is the primary's apply loop, answers included, for 300,000
// gateways that each register, write and close. An op is an entry.
func BenchmarkApply(b *testing.B) {
	for _, c := range []struct{ topics, writes int }{{1000, 1}, {100_000, 1}, {100_000, 16}} {
		b.Run(fmt.Sprintf("topics=%d/writes=%d", c.topics, c.writes), func(b *testing.B) {
			f := newFleet(300_000, c.topics)
			f.writes = c.writes
			x := newBench(f, DefaultLimits())
			x.run(600_000)
			spent, from := time.Duration(0), x.Broker.entry.Commit
			b.ReportAllocs()
			for b.Loop() {
				spent += x.applyNext()
			}
			x.requireAllApplied(b)
			b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
			b.ReportMetric(float64(x.Broker.entry.Commit-from)/spent.Seconds(), "numbers/s")
			b.ReportMetric(float64(b.N*entryVisits*c.writes)/spent.Seconds(), "writes/s")
		})
	}
}

// BenchmarkApplyYielding is BenchmarkApply for gateways that yield, as they do
// by default, with their commands packed as edges send them and not.
func BenchmarkApplyYielding(b *testing.B) {
	for _, packed := range []bool{false, true} {
		b.Run(fmt.Sprint("packed=", packed), func(b *testing.B) {
			x := newBench(newFleet(300_000, 1000).yield(packed), DefaultLimits())
			x.run(600_000)
			spent, from := time.Duration(0), x.Broker.entry.Bytes
			for b.Loop() {
				spent += x.applyNext()
			}
			x.requireAllApplied(b)
			b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
			b.ReportMetric(float64(b.N*entryVisits)/spent.Seconds(), "writes/s")
			b.ReportMetric(float64(x.Broker.entry.Bytes-from)/float64(b.N*entryVisits), "log-bytes/write")
		})
	}
}

// BenchmarkRead reads 300,000 records of 256 bytes, on 100,000 topics, from a log in memory.
func BenchmarkRead(b *testing.B) {
	f := newFleet(300_000, 100_000)
	p := f.start(DefaultLimits())
	f.fill(p, 2000, entryVisits)
	read := func(prefix string) func(*testing.B) {
		return func(b *testing.B) {
			r, q, records := p.NewReader(&p.log), logread.Query{}, 0
			p.log.read = 0
			for b.Loop() {
				for request := (wire.Fetch{Prefix: []byte(prefix)}); request.After < p.entry.Commit; {
					q = logread.Query{Fetch: request, Frame: q.Frame[:0]}
					if err := r.Serve(&q); err != nil {
						b.Fatal(err)
					}
					request.After, records = q.Answer.Through, records+int(q.Answer.Count)
				}
			}
			b.ReportMetric(float64(records)/b.Elapsed().Seconds(), "delivered/s")
			b.ReportMetric(float64(b.N*f.turn)/b.Elapsed().Seconds(), "passed/s")
			b.ReportMetric(100*float64(p.log.read)/float64(b.N)/float64(p.entry.Bytes), "%log-read")
		}
	}
	b.Run("all", read(""))
	b.Run("100-topics", read("meters/0001"))
	b.Run("1-topic", read("meters/000123"))
	restart(b, p.Broker)
	b.Run("1-topic-unindexed", read("meters/000123"))
}

func heapMiB() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / (1 << 20)
}

// BenchmarkChurn makes 10,000,000 registrations, each with a write, over
// 3,000,000 credentials. Nobody closes and leases are short, so once the table
// is full each one evicts a session, leaves a receipt and drops a credential.
// It logs cost, memory and checkpoint size as it goes. Use -benchtime 1x -v.
func BenchmarkChurn(b *testing.B) {
	const credentials, rounds, round = 3_000_000, 5, 2_000_100
	for _, slots := range []int{1000, 65_536, 1 << 20} {
		b.Run(fmt.Sprint("slots=", slots), func(b *testing.B) {
			var spent time.Duration
			for b.Loop() {
				f := newFleet(credentials, 1000)
				f.held = rounds * round
				f.open = make([]visit, 0, f.held)
				limits := DefaultLimits()
				limits.Sessions, limits.Lease, limits.MaxBytes = slots, time.Millisecond, 1<<30
				before := heapMiB()
				x := newBench(f, limits)
				for range rounds {
					spent = x.run(round)
					size, err := x.Snapshot().WriteTo(io.Discard)
					if err != nil {
						b.Fatal(err)
					}
					s := x.table.Stats()
					b.Logf("%8d registrations: %3d ns each; %7d sessions in %5.1f MiB; %d receipts in %5.1f MiB; heap %5.1f MiB; checkpoint %5.1f MiB",
						s.Counts.Registered, spent.Nanoseconds()/round, s.Sessions, float64(s.TableBytes)/(1<<20),
						s.Receipts, float64(s.ReceiptBytes)/(1<<20), heapMiB()-before, float64(size)/(1<<20))
				}
				x.requireAllApplied(b)
			}
			b.ReportMetric(float64(spent)/round, "ns/op")
		})
	}
}

// BenchmarkCheckpoint writes checkpoints while entries arrive every millisecond.
// It reports how long Snapshot takes, the longest wait of an entry from falling
// due to being applied, and the times to write and to load.
func BenchmarkCheckpoint(b *testing.B) {
	for _, c := range []struct{ gateways, sessions int }{{300_000, 60_000}, {2_000_000, 1_030_000}} {
		b.Run(fmt.Sprintf("gateways=%d/sessions=%d", c.gateways, c.sessions), func(b *testing.B) {
			f := newFleet(c.gateways, 100_000)
			f.held = c.sessions
			limits := DefaultLimits()
			limits.Sessions = 1 << 20
			x := newBench(f, limits)
			x.run(3 * c.gateways)
			var buf bytes.Buffer
			var capture, write, wait, load []time.Duration
			for b.Loop() {
				buf.Reset()
				start, written := time.Now(), make(chan time.Duration, 1)
				snapshot := x.Snapshot()
				late := time.Since(start)
				capture = append(capture, late)
				go func() {
					_, _ = snapshot.WriteTo(&buf) // Load finds any fault
					written <- time.Since(start)
				}()
				worst := late
				for due := start; len(written) == 0; due = due.Add(time.Millisecond) {
					time.Sleep(time.Until(due))
					late += x.applyNext()
					worst, late = max(worst, late), max(0, late-time.Millisecond)
				}
				write, wait = append(write, <-written), append(wait, worst)

				start = time.Now()
				if _, err := Load(bytes.NewReader(buf.Bytes())); err != nil {
					b.Fatal(err)
				}
				load = append(load, time.Since(start))
				runtime.GC() // of the loaded copy, which a replica would not have
			}
			x.requireAllApplied(b)
			b.Log("longest waits, in order:", wait)
			for name, times := range map[string][]time.Duration{"capture": capture, "write": write, "wait": wait, "load": load} {
				slices.Sort(times)
				b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-ms")
			}
			b.ReportMetric(wait[len(wait)-1].Seconds()*1000, "worst-wait-ms")
			b.ReportMetric(float64(buf.Len())/(1<<20), "MiB")
		})
	}
}
