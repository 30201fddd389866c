package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/lab/standin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// TestRandomFaults checks every outcome against what the cluster stored, under
// loss, reordering, reboots, ended sessions and a table that is always full.
func TestRandomFaults(t *testing.T) {
	slow.Skip(t)
	seen := map[Status]int{}
	for seed := range uint64(300) {
		receipts := []int{0, 1, 100}[seed%3]
		w := newWorld(t, seed, func(l *broker.Limits) { l.Sessions, l.Receipts, l.Lease = 2, receipts, 2*time.Second })
		w.edges, w.tickets = make([]fakeEdge, 1+seed%4), seed%5 < 2
		w.leases = seed%11 < 3
		var fleet []*device
		for i := range 4 {
			d := w.device(fmt.Sprint("gw", i), 10*time.Millisecond)
			d.window, d.rttMax = 1+w.random.IntN(wire.MaxWindow), 300*time.Millisecond
			d.in, d.out = path{0.1, 0.1, 0.1}, path{0.1, 0.1, 0.1}
			if seed%7 == 0 {
				d.tamper = withoutKeptReplies
			}
			d.reboot()
			fleet = append(fleet, d)
		}
		written := map[*device][]string{}
		for range 150 {
			d := fleet[w.random.IntN(len(fleet))]
			written[d] = append(written[d], d.misbehave(len(written[d]))...)
			w.run(w.between(0, 400*time.Millisecond))
		}
		for _, d := range fleet {
			d.in, d.out = path{}, path{}
		}
		w.run(5 * time.Minute)
		for _, d := range fleet {
			if err := d.audit(written[d], receipts == 100, seen); err != nil {
				t.Fatalf("seed %d, %s: %v", seed, d.name, err)
			}
		}
	}
	for _, s := range []Status{Acknowledged, ReplyLost, Refused, Unknown} {
		if seen[s] < 100 {
			t.Errorf("only %d writes ended with status %d", seen[s], s)
		}
	}
}

// misbehave does one random thing, and returns what it wrote.
func (d *device) misbehave(written int) (payloads []string) {
	switch d.random.IntN(10) {
	case 0:
		d.reboot()
	case 1:
		d.cluster.EndSession(d.now, d.name)
	case 2:
		d.deadConn = d.conn
	case 3:
		d.linkUp()
	default:
		for i := range 1 + d.random.IntN(6) {
			topic := "t"
			if d.random.IntN(8) == 0 {
				topic = standin.DeniedPrefix
			}
			payloads = append(payloads, fmt.Sprint(d.name, " ", written+i))
			d.add(topic, payloads[i])
		}
		d.step()
	}
	return payloads
}

func (d *device) audit(written []string, allKnown bool, seen map[Status]int) error {
	stored := slices.DeleteFunc(d.cluster.Payloads(), func(p string) bool { return !strings.HasPrefix(p, d.name+" ") })
	if len(d.outcomes) != len(written) || len(d.stored) != 0 {
		return fmt.Errorf("%d of %d writes finished, and the outbox holds %d", len(d.outcomes), len(written), len(d.stored))
	}
	for i, f := range d.outcomes {
		seen[f.Status]++
		ran := len(stored) > 0 && stored[0] == written[i]
		if ran {
			stored = stored[1:]
		}
		right := f.Status == Unknown && !allKnown || f.Status == Refused && !ran && string(f.Topic) != "t" ||
			(f.Status == Acknowledged || f.Status == ReplyLost) && ran
		if f.Ref != written[i] || !right {
			return fmt.Errorf("write %q ran: %v, but outcome %d is %+v of %q", written[i], ran, i, f.Outcome, f.Ref)
		}
	}
	if len(stored) > 0 {
		return fmt.Errorf("doubled or out of order: %q", stored)
	}
	d.wantOriginalReplies()
	return nil
}

// BenchmarkFleet reports waits on a fake clock, for 3,000 gateways that each
// write every 2 s, with a slot for every 4.6 or 15 of them. The cluster takes no time.
func BenchmarkFleet(b *testing.B) {
	for _, c := range []struct {
		rttMin, rttMax time.Duration
		loss           float64
		slots          int
	}{
		{40 * ms, 120 * ms, 0.001, 655}, {200 * ms, 600 * ms, 0.01, 655}, {40 * ms, 300 * ms, 0.05, 655},
		{2400 * ms, 3600 * ms, 0.01, 655}, {40 * ms, 120 * ms, 0.001, 200}, {200 * ms, 600 * ms, 0.01, 200},
	} {
		for _, leases := range []bool{true, false} {
			b.Run(fmt.Sprintf("%v-%v/loss=%v/slots=%d/leases=%v", c.rttMin, c.rttMax, c.loss, c.slots, leases), func(b *testing.B) {
				for seed := uint64(0); b.Loop(); seed++ {
					w := newWorld(b, seed, slots(c.slots))
					w.leases = leases
					runFleet(b, w, c.rttMin, c.rttMax, c.loss)
				}
			})
		}
	}
}

func runFleet(b *testing.B, w *world, rttMin, rttMax time.Duration, loss float64) {
	const warmup, length = 30 * time.Second, 180 * time.Second
	var fleet []*device
	var waits []time.Duration
	for i := range 3000 {
		w.after(w.between(0, 20*time.Second), func() {
			d := w.device(fmt.Sprint("gw", i), rttMin)
			d.rttMax, d.in.loss, d.out.loss = rttMax, loss, loss
			fleet = append(fleet, d)
			var due []time.Duration
			d.onFinish = func(Finished) {
				if due[0] > warmup {
					waits = append(waits, w.now-due[0])
				}
				due = due[1:]
			}
			var tick func()
			tick = func() {
				if w.now < length {
					due = append(due, w.now)
					d.write("reading")
					w.after(time.Duration(w.random.ExpFloat64()*float64(2*time.Second)), tick)
				}
			}
			tick()
		})
	}
	w.run(length + 20*time.Second)
	var messages, writes float64
	for _, d := range fleet {
		messages, writes = messages+float64(d.messages()), writes+float64(len(d.outcomes))
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(waits[len(waits)*999/1000].Milliseconds()), "p99.9-ms")
	b.ReportMetric(float64(waits[len(waits)-1].Milliseconds()), "max-ms")
	b.ReportMetric(messages/writes, "messages/write")
	b.ReportMetric(float64(w.cluster.Broker.Stats().Commit)/writes, "numbers/write")
}

// BenchmarkReturn reports, on a fake clock, how long 2,000 gateways that come
// back over 10 s take to connect and send 40 stored writes, 8 at a
// time. Their links take 200 to 600 ms and lose 1% of frames.
func BenchmarkReturn(b *testing.B) {
	for _, n := range []int{600, 400, 200} {
		for _, leases := range []bool{true, false} {
			b.Run(fmt.Sprintf("slots=%d/leases=%v", n, leases), func(b *testing.B) { runReturn(b, n, leases) })
		}
	}
}

func runReturn(b *testing.B, tableSize int, leases bool) {
	for seed := uint64(0); b.Loop(); seed++ {
		w := newWorld(b, seed, slots(tableSize))
		w.leases = leases
		var first, last []time.Duration
		for i := range 2000 {
			w.after(w.between(0, 10*time.Second), func() {
				d := &device{world: w, name: fmt.Sprint("gw", i), window: 8, rttMin: 200 * time.Millisecond, rttMax: 600 * time.Millisecond}
				d.in.loss, d.out.loss = 0.01, 0.01
				back := w.now
				d.onFinish = func(Finished) {
					switch len(d.outcomes) {
					case 1:
						first = append(first, w.now-back)
					case 40:
						last = append(last, w.now-back)
					}
				}
				d.reboot()
				d.write(numbered("w", 40)...)
			})
		}
		if w.run(time.Minute); len(last) != 2000 {
			b.Fatalf("%d gateways finished", len(last))
		}
		slices.Sort(first)
		slices.Sort(last)
		b.ReportMetric(first[1980].Seconds(), "first-p99-s")
		b.ReportMetric(last[1980].Seconds(), "all-p99-s")
		b.ReportMetric(last[1000].Seconds(), "all-p50-s")
		b.ReportMetric(float64(w.cluster.Broker.Stats().Table.Counts.Registered)/2000, "sessions/gateway")
	}
}
