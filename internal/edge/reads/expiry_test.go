package reads

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const dateOffset = 7000

func (w *world) clock() uint64 { return 1_800_000_000_000 + uint64(w.now.Milliseconds()) }

// command writes a record with a header, which expires after so long unless that is 0.
func (w *world) command(payload string, life time.Duration) {
	r := wire.Record{Commit: w.head() + 1, Topic: []byte("commands/7"), Payload: []byte(payload)}
	r.Headers = r.Headers.Add([]byte("id"), []byte(payload))
	if life != 0 {
		r.Expiry = w.clock() + uint64(life.Milliseconds())
	}
	w.log = append(w.log, r)
}

// A listener asks once, and keeps what it is given.
type listener struct {
	*Client
	answers []*Answer
}

func (w *world) listen(request Request) *listener {
	l := new(listener)
	l.Client, request.ID, request.Prefix = NewClient(l), 1, []byte("commands/")
	w.core.Ask(w.now, l.Client, &request)
	return l
}

func (l *listener) Deliver(a *Answer) { l.answers = append(l.answers, a) }
func (l *listener) Acked() uint64     { return 0 }
func (l *listener) Drop()             {}

func (l *listener) records() (all []wire.Record) {
	for _, a := range l.answers {
		eachRecord(a, func(r *wire.Record) { all = append(all, *r) })
	}
	return all
}

// String gives each record as header=payload, and marks those that have expired.
func (l *listener) String() string {
	var words []string
	for _, r := range l.records() {
		word := ""
		for _, value := range r.Headers.All() {
			word = string(value)
		}
		words = append(words, fmt.Sprintf("%s=%s%s", word, r.Payload, map[bool]string{true: "(expired)"}[r.Expired]))
	}
	return strings.Join(words, " ")
}

func TestEachKindOfReaderGetsItsFormOfAnExpiredRecord(t *testing.T) {
	for name, c := range map[string]struct {
		request Request
		want    string
	}{
		"a gateway":               {Request{Gateway: true}, "a=(expired) b=b c=c"},
		"one without notices":     {Request{Gateway: true, NoNotices: true}, "b=b c=c"},
		"one of version 0.4.0":    {Request{Gateway: true, Plain: true}, "=b =c"},
		"a back-office consumer":  {Request{}, "a=a(expired) b=b c=c"},
		"and one of that version": {Request{Plain: true}, "=a =b =c"},
	} {
		for _, fromFeed := range []bool{false, true} {
			w := newWorld(t)
			if c.request.After = w.head(); fromFeed {
				w.follow("commands/", w.head())
				w.pass(time.Second)
				c.request.After = w.head()
			}
			w.command("a", time.Second)
			w.command("b", time.Minute)
			w.command("c", 0)
			w.pass(time.Second)
			scans := w.core.Stats().Scans
			l := w.listen(c.request)
			w.pass(5 * tick)
			if l.String() != c.want || int(l.answers[0].Count) != len(l.records()) || (w.core.Stats().Scans == scans) != fromFeed {
				t.Errorf("%s, from the feed %v: got %q, want %q", name, fromFeed, l, c.want)
			}
			w.core.Taken(w.now, l.answers[0])
			if w.pass(tick); w.core.held != 0 {
				t.Errorf("%s: %d bytes are still counted", name, w.core.held)
			}
		}
	}
}

func TestARecordsLifeCountsFromTheFetch(t *testing.T) {
	w := newWorld(t)
	l := w.listen(Request{Gateway: true, Fetch: wire.Fetch{After: w.head(), Wait: 60_000}})
	w.pass(30 * time.Second)
	w.command("a", 10*time.Second)
	w.pass(5 * tick)
	r := l.records()[0]
	if r.Life > 40*time.Second || r.Life < 40*time.Second-3*tick || r.Expires != int64(r.Expiry)+dateOffset {
		t.Fatalf("the record has %+v", r.Judgement)
	}
	if r.Age(39*time.Second) <= 0 || r.Payload == nil || r.Age(40*time.Second) != 0 || r.Payload != nil || !r.Withheld() {
		t.Fatalf("after its life the record is %+v", r)
	}
}

func TestAnEdgeWhoseOwnCountIsBehindHandsOutNothingLate(t *testing.T) {
	w := newWorld(t)
	w.edgeLag = 5000
	w.command("a", time.Second)
	w.pass(time.Second)
	l := w.listen(Request{Gateway: true})
	if w.pass(5 * tick); l.String() != "a=(expired)" {
		t.Fatalf("got %q", l)
	}
}

// heldCommand returns a listener whose edge has a command for it, and a barrier that does not return.
func heldCommand(t *testing.T, life time.Duration) (*world, *listener) {
	w := newWorld(t)
	l := w.listen(Request{Gateway: true, Fetch: wire.Fetch{After: w.head(), Wait: 60_000}})
	w.pass(time.Second)
	w.stalled = true
	w.command("a", life)
	if w.pass(time.Second); len(l.answers) > 0 {
		t.Fatalf("without the primary's word the gateway got %q", l)
	}
	return w, l
}

func TestASlowBarrierDoesNotEndACommandEarly(t *testing.T) {
	w, l := heldCommand(t, 1500*time.Millisecond)
	w.stalled = false
	if w.pass(5 * tick); l.String() != "a=a" {
		t.Fatalf("got %q", l)
	}
}

func TestACommandThatCannotBeJudgedIsRefused(t *testing.T) {
	w, l := heldCommand(t, time.Minute)
	w.pass(longestJudging)
	if a := l.answers[0]; a.Result != wire.RetryLater || a.Count != 0 || len(l.records()) > 0 || a.Through >= w.head() {
		t.Fatalf("got %+v", a.Delivery)
	}
}

func TestAReaderThatLeavesFreesItsUnjudgedAnswer(t *testing.T) {
	w, l := heldCommand(t, time.Minute)
	w.core.Close(w.now, l.Client)
	w.stalled = false
	if w.pass(time.Second); len(l.answers) > 0 || w.core.held != 0 || w.core.untaken.Len() != 0 || len(w.core.expiry.waiting) != 0 {
		t.Fatalf("it got %q, and the edge holds %d bytes", l, w.core.held)
	}
}
