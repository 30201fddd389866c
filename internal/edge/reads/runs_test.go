package reads

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// broadcast stores a fleet command for some gateways, in parts.
func (w *world) broadcast(id string, from, to int) {
	for first := from; first < to; first += wire.MaxPartRecipients {
		headers := wire.Headers(nil).Add([]byte(wire.CommandHeader), []byte(id))
		for i := first; i < min(to, first+wire.MaxPartRecipients); i++ {
			w.writeAs("room", i)
			r := &w.log[len(w.log)-1]
			r.Session, r.Request, r.Offset, r.Headers = wire.SessionID(r.Commit), wire.RequestNum(i), uint64(i%3), headers
		}
	}
}

// collectAll reads a prefix as a consumer's door would, with one read that may be served by an excerpt.
func (w *world) collectAll(prefix string, after wire.Commit) (records []string) {
	c := &client{w: w}
	c.Client = NewClient(c)
	w.core.Ask(w.now, c.Client, &Request{Fetch: wire.Fetch{ID: 1, Prefix: []byte(prefix), After: after}, Once: true})
	w.pass(5 * tick)
	eachRecord(c.waiting, func(r *wire.Record) { records = append(records, string(r.AppendStamped(nil))) })
	w.core.Taken(w.now, c.waiting)
	return records
}

func (w *world) logged(prefix string, after wire.Commit) (records []string) {
	for _, r := range w.log[after:] {
		if len(r.Topic) >= len(prefix) && string(r.Topic[:len(prefix)]) == prefix {
			records = append(records, string(r.AppendStamped(nil)))
		}
	}
	return records
}

func TestAnEdgeKeepsLittleOfABroadcastAndServesAnyRecipientFromThat(t *testing.T) {
	const recipients = 50_000
	w := newWorld(t)
	listener, after := w.register(1, "commands/777/"), w.head()
	w.broadcast("first", 0, recipients)
	w.writeAs("operator", 777)
	w.broadcast("second", 700, 800)
	if w.pass(time.Second / 2); listener.last().Newest == 0 || w.core.feed.bytes > 40*recipients {
		t.Errorf("the listener is told %+v, and the feed keeps %d bytes a recipient", listener.news, w.core.feed.bytes/recipients)
	}
	for _, gateway := range []int{0, 777, 799, 1023, 1024, recipients - 1, recipients} {
		prefix := fmt.Sprintf("commands/%d/", gateway)
		if got, want := w.collectAll(prefix, after), w.logged(prefix, after); !slices.Equal(got, want) || w.core.Stats().Scans > 0 {
			t.Errorf("after %d scans, %s has %q, not %q", w.core.Stats().Scans, prefix, got, want)
		}
	}
}

func TestEveryReaderOfARunsTopicsGetsItsRecords(t *testing.T) {
	w := newWorld(t)
	w.register(1, "commands/1/")
	shared := w.register(2, "commands/")
	after := w.head()
	one, some := w.follow("commands/150/", after), w.follow("commands/1", after)
	w.pass(time.Second)
	w.broadcast("unread", 100, 300)
	if w.pass(time.Second / 2); one.records != 1 || some.records != 100 || shared.last().Newest <= after {
		t.Errorf("readers have %d and %d records, and a listener of all is told %+v", one.records, some.records, shared.news)
	}
	// The stem has kept that run, and now comes to have a reader of its own.
	all := w.follow("commands/", after)
	w.pass(time.Second)
	scans := w.core.Stats().Scans
	w.broadcast("read", 100, 300)
	if w.pass(time.Second); all.records != 400 || one.records != 2 || w.core.Stats().Scans != scans {
		t.Errorf("they have %d and %d records, after %d further scans", all.records, one.records, w.core.Stats().Scans-scans)
	}
	if got, want := w.collectAll("commands/200/", after), w.logged("commands/200/", after); !slices.Equal(got, want) {
		t.Errorf("a gateway collects %q, not %q", got, want)
	}
}

func TestARunIsForgottenOnceAnyOfItsRecordsIsReleased(t *testing.T) {
	w := newWorld(t)
	w.register(1, "commands/1/")
	after := w.head()
	w.broadcast("shed", 100, 300)
	w.pass(3 * tick)
	w.core.feed.floor = after + 50
	w.core.feed.forgetGone()
	if w.collectAll("commands/120/", after); w.core.Stats().Scans == 0 {
		t.Error("a record below the floor is served from memory")
	}
}

// BenchmarkFeedOfABroadcast is an edge with 200,000 listeners, of which half are among a million recipients.
func BenchmarkFeedOfABroadcast(b *testing.B) {
	const recipients = 1_000_000
	w := newWorld(b)
	for i := 0; i < 2*recipients; i += 10 {
		w.register(uint64(i), fmt.Sprintf("commands/%d/", i))
	}
	for range b.N {
		b.StopTimer()
		w.broadcast("shed", 0, recipients)
		l := w.links[0]
		for w.core.feed.position < w.head() {
			asked := l.asked[0]
			l.asked = nil
			frame := w.answer(l, &asked)
			b.StartTimer()
			if err := w.core.Frame(w.now, l.Link, frame); err != nil {
				b.Fatal(err)
			}
			b.StopTimer()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recipients), "ns/recipient")
	b.ReportMetric(float64(w.core.feed.bytes)/float64(b.N*recipients), "kept-B/recipient")
}
