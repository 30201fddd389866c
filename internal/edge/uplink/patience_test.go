package uplink

import (
	"strconv"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A pacedLink drives an uplink as package links does.
type pacedLink struct {
	*Uplink
	now, alarm time.Duration
	wakes      int
	sent       []wire.Batch
	meters     int
}

func newPacedLink() *pacedLink {
	l := &pacedLink{Uplink: New(Config{Replicas: 2, MaxBatchBytes: 1 << 20}, nil), now: time.Second}
	l.cluster.primary = 0
	return l
}

func (l *pacedLink) submit(name string) {
	l.Add(l.now, WriteClass, &wire.Command{Kind: wire.KindSubmit, Name: []byte(name)}, nil)
	if _, due := l.Due(); due {
		l.wake()
	}
}

func (l *pacedLink) wake() {
	l.wakes, l.alarm = l.wakes+1, 0
	if l.Rest(l.now, 0) == 0 {
		var b wire.Batch
		if frame := wire.Frame(l.AppendOutbound(l.now, nil, 0)); len(frame) > 0 && b.Decode(frame.Body()) == nil {
			l.sent = append(l.sent, b)
		}
	}
	if rest := l.Rest(l.now, 0); rest > 0 {
		l.alarm = l.now + rest
	}
}

// pass lets time pass, in which a different meter writes every 5 µs if there is a fleet.
func (l *pacedLink) pass(d time.Duration, fleet bool) {
	for end := l.now + d; l.now < end; {
		if l.now += 5 * time.Microsecond; l.alarm != 0 && l.now >= l.alarm {
			l.wake()
		}
		if l.meters++; fleet {
			l.submit("meter-" + strconv.Itoa(l.meters))
		}
	}
}

// sentAtOnce submits, and reports whether that left the edge at once, in a batch that the primary will not hold.
func (l *pacedLink) sentAtOnce(name string) bool {
	before := len(l.sent)
	l.submit(name)
	return len(l.sent) > before && l.sent[before].Patience == 0
}

func TestAFleetsWritesShareABatchAndAWakeUpEveryTwoMilliseconds(t *testing.T) {
	l := newPacedLink()
	l.pass(400*time.Millisecond, true)
	if len(l.sent) < 200 || l.wakes > 203 || l.sent[50].Patience != wire.MaxPatience {
		t.Errorf("%d batches and %d wake-ups, with a patience of %v", len(l.sent), l.wakes, l.sent[50].Patience)
	}
	l.pass(wire.MaxPatience, false)
	if l.batches.open[WriteClass] != nil {
		t.Error("the last writes still wait")
	}
}

func TestALoneWriterNeverWaits(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Millisecond, 100 * time.Millisecond} {
		l := newPacedLink()
		for i := range 20 {
			if !l.sentAtOnce("lone") {
				t.Fatalf("write %d waited, with %v between writes", i, interval)
			}
			l.pass(interval, false)
		}
	}
}

func TestAFastWriterBesideAFleetSoonStopsWaiting(t *testing.T) {
	l := newPacedLink()
	l.pass(time.Second, true)
	for i := range 500 {
		trip := time.Millisecond
		if !l.sentAtOnce("fast") {
			if trip += 2 * wire.MaxPatience; i >= 10 {
				t.Fatalf("write %d waited", i)
			}
		}
		l.pass(trip, true)
	}
	if l.Leeway() != 0 {
		t.Errorf("doors may hold its writes back for %v", l.Leeway())
	}
}

func TestANewPrimaryIsSentTheBatchesWithoutAWait(t *testing.T) {
	l := newPacedLink()
	l.pass(9*time.Millisecond, true)
	l.batches.rewind()
	if _, due := l.Due(); !due || l.Rest(l.now, 0) != 0 {
		t.Errorf("due is %t, and the rest %v", due, l.Rest(l.now, 0))
	}
}
