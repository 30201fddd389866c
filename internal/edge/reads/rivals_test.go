package reads

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// arrive takes a registration of one gateway, always with the same id.
func (w *world) arrive(r Registration) *sleeper {
	s := new(sleeper)
	if r.Prefix, r.Stem = "commands/1/", "commands/"; r.Lasts == 0 {
		r.Lasts = time.Hour
	}
	w.core.Listen(w.now, &r, s)
	w.pass(2 * tick)
	return s
}

func (s *sleeper) wasWokenFor(c wire.Commit) bool {
	return len(s.news) > 0 && s.last().Seen && s.last().Newest == c
}

func TestALateRegistrationLeavesTheOneThatOvertookItStanding(t *testing.T) {
	const sent = 1000
	for name, spoil := range map[string]func(late *Registration){
		"of the same second":               func(*Registration) {},
		"of an earlier second":             func(r *Registration) { r.Sent -= 20 },
		"dated by a clock that was ahead":  func(r *Registration) { r.Sent += seal.MostOvertaken },
		"from before the last command":     func(r *Registration) { r.After-- },
		"that ends an earlier run's lead":  func(r *Registration) { r.Lasts = time.Nanosecond },
		"on a line that has been given up": func(r *Registration) { r.Reliable = true },
	} {
		w := newWorld(t)
		w.register(9, "commands/9/")
		w.write("commands/1/first", 10)
		w.pass(3 * tick)
		late := Registration{Sent: sent, After: w.head()}
		newer := w.arrive(late)
		spoil(&late)
		for range 3 {
			w.arrive(late)
		}
		w.write("commands/1/second", 10)
		second := w.head()
		if w.pass(time.Second); !newer.wasWokenFor(second) {
			t.Errorf("after a registration %s, the gateway is told %+v", name, newer.news)
		}
	}
}

func TestARegistrationThatWasSurelySentLaterEndsAllItsRivals(t *testing.T) {
	for name, later := range map[string]func(*world) Registration{
		"its date": func(w *world) Registration { return Registration{Sent: seal.MostOvertaken + 1, After: w.head()} },
		"its place": func(w *world) Registration {
			w.write("commands/1/valve", 10)
			w.pass(3 * tick)
			return Registration{After: w.head()}
		},
	} {
		w := newWorld(t)
		for range 3 {
			w.arrive(Registration{After: w.head()})
		}
		if w.arrive(later(w)); len(w.core.listeners.timers) != 1 || w.core.Stats().Listeners != 1 {
			t.Errorf("%d registrations stand after one that %s shows to be the last", len(w.core.listeners.timers), name)
		}
	}
}

func TestACredentialHasFewRivalsAndThoseTakeNoListenersRoom(t *testing.T) {
	w := newWorld(t)
	other, first := w.arrive(Registration{ID: 1, After: w.head()}), w.arrive(Registration{After: w.head()})
	for range 3 * maxOwnRivals {
		w.arrive(Registration{After: w.head()})
	}
	if kept := len(w.core.listeners.timers); kept != 2+maxOwnRivals || w.core.Stats().Listeners != 2 {
		t.Errorf("%d registrations stand, and the core has %+v", kept, w.core.Stats())
	}
	if !other.last().Registered || first.last().Result != wire.RetryLater {
		t.Errorf("another listener is told %+v, and the oldest rival %+v", other.news, first.news)
	}
}
