package reads

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// takeScan returns the one scan that a world with holdScans has been asked for.
func (w *world) takeScan() (*link, wire.Fetch) {
	w.t.Helper()
	w.pass(3 * tick)
	for _, l := range w.links {
		if asked := l.asked; !l.Feed && len(asked) == 1 {
			l.asked = nil
			return l, asked[0]
		}
	}
	w.t.Fatal("no scan was asked for")
	return nil, wire.Fetch{}
}

func TestAClientWithOnlyANumberAcceptsNoLossAfterItsFirstAnswer(t *testing.T) {
	const began = 100
	for format, view := range map[wire.Format]wire.ViewID{wire.Format4: 0, wire.Format5: 7} {
		w := newWorld(t)
		w.holdScans = true
		c := &client{w: w}
		c.Client, w.clients = NewClient(c), append(w.clients, c)
		for i := range wire.Commit(3) {
			w.core.Ask(w.now, c.Client, &Request{Plain: true, Fetch: wire.Fetch{ID: uint64(i + 1), After: c.last.Through, Onward: c.last.Onward}})
			l, scan := w.takeScan()
			if i > 0 && (scan.AcceptsAll() || scan.Accepted != began || scan.Early != (view == 0)) {
				t.Fatalf("in format %d, read %d is passed on as %+v", format, i+1, scan)
			}
			m := wire.Delivery{ID: scan.ID, Result: wire.OK, Through: 10 + i, Head: began + i, Count: 1, Released: true, Onward: true, View: view, Accepted: began}
			record := wire.Record{Commit: m.Through, Topic: []byte("t")}
			if err := w.core.Frame(w.now, l.Link, m.Seal(record.AppendStamped(make([]byte, wire.DeliveryHeadSize)))); err != nil {
				t.Fatal(err)
			}
			if c.take(); c.last.Through != m.Through || !c.last.Released {
				t.Fatalf("in format %d, read %d gets %+v", format, i+1, c.last)
			}
		}
	}
}
