package consumer

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A backlog is a log whose every number is a record of one byte, but for those that it has skipped. Its edges answer a fetch with ten records, after a millisecond.
type backlog struct {
	skipAfter, skipThrough, head wire.Commit

	sent, dials int
}

func (b *backlog) answer(m *wire.Fetch) *wire.Delivery {
	a := &wire.Delivery{ID: m.ID, Result: wire.OK, Through: m.After, Head: b.head}
	skipped := func(n wire.Commit) bool { return b.skipAfter < n && n <= b.skipThrough }
	if skipped(m.After) || skipped(m.Until) {
		a.Result = wire.Invalid
		return a
	}
	for a.Count < 10 && a.Through < b.head && (m.Until == 0 || a.Through < m.Until) {
		if a.Through++; skipped(a.Through) {
			a.Through = b.skipThrough + 1
		}
		a.Count, a.Data = a.Count+1, append(a.Data, byte(a.Through))
	}
	a.CaughtUp, b.sent = a.Through == b.head, b.sent+int(a.Count)
	return a
}

// read has a consumer catch up, and returns how many records it took.
func (b *backlog) read(t *testing.T, spreadAfter time.Duration) (taken int) {
	t.Helper()
	c := New(Config{KeepAlive: time.Minute, Edges: 1, StretchBytes: 100, SpreadAfter: spreadAfter, Random: func() uint64 { return 0 }})
	c.Start()
	var fetches [Connections]*wire.Fetch
	var at wire.Commit
	for now := time.Millisecond; now < 10*time.Second; now += time.Millisecond {
		effects, _ := c.Poll(now)
		for i, e := range effects {
			if e.Dial {
				b.dials++
				c.Receive(now, i, (&wire.Greeting{Commit: b.head}).Append(nil))
			}
			for _, frame := range e.Frames {
				if m := new(wire.Fetch); wire.Frame(frame).Type() == wire.TypeFetch && m.Decode(wire.Frame(frame).Body()) == nil {
					fetches[i] = m
				}
			}
			if m := fetches[i]; m != nil {
				a := b.answer(m)
				c.Receive(now, i, a.Append(nil))
				if m.ID, m.After = m.ID+1, a.Through; !a.More() || m.After == m.Until {
					fetches[i] = nil
				}
			}
		}
		for batch, ok, _ := c.Take(now); ok; batch, ok, _ = c.Take(now) {
			if batch.After != at {
				t.Fatalf("a batch follows %d, and the last one ended at %d", batch.After, at)
			}
			if at, taken = batch.Through, taken+int(batch.Count); batch.CaughtUp {
				return taken
			}
		}
	}
	t.Fatalf("it got as far as %d", at)
	return taken
}

func TestTheLogBeforeAChangeOfPrimaryIsReadOnce(t *testing.T) {
	b := &backlog{skipAfter: 2055, skipThrough: 1 << 30, head: 1<<30 + 2000}
	if taken := b.read(t, 0); taken != 4055 || b.sent > taken*11/10 || b.dials != Tracks {
		t.Errorf("it took %d records, and was sent %d on %d connections", taken, b.sent, b.dials)
	}
}

func TestOnlyALongBacklogIsReadOnSeveralConnections(t *testing.T) {
	for records, dials := range map[wire.Commit]int{900: 1, 2000: Tracks} {
		b := &backlog{head: records}
		if taken := b.read(t, 100*time.Millisecond); taken != int(records) || b.dials != dials {
			t.Errorf("it took %d records of %d, on %d connections", taken, records, b.dials)
		}
	}
}
