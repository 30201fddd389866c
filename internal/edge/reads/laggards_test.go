package reads

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

type wakerFunc func(wire.News)

func (f wakerFunc) Tell(m wire.News) { f(m) }

func TestAFeedThatIsBehindReadsAheadAndLeavesItsCollectsAloneUntilItHasCaughtUp(t *testing.T) {
	w := newWorld(t)
	for i := range uint64(fleetUsers) {
		w.register(i, fmt.Sprintf("commands/%d/", i))
	}
	after, askedAhead := w.head(), false
	w.core.Listen(w.now, &Registration{Reader: 1, ID: 1, After: after, Lasts: patience, Prefix: "commands/1/", Stem: "commands/"},
		wakerFunc(func(m wire.News) { askedAhead = m.Seen && w.core.feed.asked != 0 }))
	for range 8 * feedAnswer / wire.MaxPayload {
		w.write("commands/1/firmware", wire.MaxPayload)
	}
	w.write("commands/2/valve", 10)
	want, l := w.head(), new(listener)
	w.core.Ask(w.now, NewClient(l), &Request{Once: true, Fetch: wire.Fetch{ID: 1, After: after, Limit: 1, Prefix: []byte("commands/2/")}})
	if w.pass(4 * tick); !askedAhead || len(l.answers) != 0 || len(w.core.blocked) != 0 {
		t.Errorf("the feed asked ahead: %v; the collect has %d answers, and %d reads await each barrier", askedAhead, len(l.answers), len(w.core.blocked))
	}
	if w.pass(8 * tick); len(l.records()) != 1 || l.records()[0].Commit != want {
		t.Errorf("the collect got %+v, want record %d", l.records(), want)
	}
}
