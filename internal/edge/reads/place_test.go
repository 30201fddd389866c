package reads

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestTheFeedServesOnlyPlacesOfItsOwnHistory(t *testing.T) {
	const own, lost = 7, 8
	for name, c := range map[string]struct {
		view  wire.ViewID
		ahead wire.Commit
	}{"its own": {own, 0}, "a lost one among its records": {lost, 0}, "a lost one beyond its end": {lost, 1000}} {
		w := newWorld(t)
		w.view = own
		w.follow("t", 1)
		w.pass(time.Second)
		after := w.head() + c.ahead
		w.write("t", 1)
		w.pass(2 * tick)
		scans := w.core.Stats().Scans
		reader := &client{w: w, fetch: wire.Fetch{After: after, View: c.view, Prefix: []byte("t")}}
		reader.Client, w.clients = NewClient(reader), append(w.clients, reader)
		reader.ask()
		w.pass(8 * tick)
		if c.view == own && (reader.records != 1 || reader.last.View != own || w.core.Stats().Scans != scans) {
			t.Errorf("%s: it gets %d records from %d scans, and %+v", name, reader.records, w.core.Stats().Scans-scans, reader.last)
		}
		if c.view == lost && (reader.records != 0 || !reader.last.Foreign) {
			t.Errorf("%s: it gets %d records and %+v", name, reader.records, reader.last)
		}
	}
}
