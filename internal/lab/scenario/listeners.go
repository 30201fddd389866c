package scenario

import (
	"fmt"
	"slices"
)

// Listeners are many readers that share out one group's topics. Listener i follows
// Prefix(i), and runs in the same shard as gateway i of any group.
type Listeners struct {
	Name   string
	Count  int
	Source int // the group whose topics they follow
	// Gateways, unless it is -1, is a group whose gateways are the listeners.
	Gateways int
	Start    Range
	// They stop reading for PauseLength at PauseAt.
	PauseAt, PauseLength float64
}

// ListenerPrefix is what the topics of one of the group's listeners start with.
func (g *Group) ListenerPrefix(i int) string { return fmt.Sprintf("%s%d/", g.Prefix(), i) }

// ListenerOf returns which listener follows a topic of a group that has listeners.
func (g *Group) ListenerOf(topic int) int { return topic % g.Listeners }

func (s *Scenario) parseListeners(t *table) Listeners {
	defer t.done()
	t.require("source")
	l := Listeners{Name: s.parseName(t), Source: s.group(t.text("source")), Gateways: -1, Start: t.span("start", aTime)}
	if _, given := t.values["gateways"]; given {
		l.Gateways = s.group(t.text("gateways"))
		if l.Gateways < 0 {
			t.fail("gateways", "names no group")
		}
	} else {
		t.require("count")
		l.Count = int(t.number("count", 1, integers(1, maxTopics)))
	}
	pause := t.pair("pause", aTime, aTime)
	l.PauseAt, l.PauseLength = pause[0], pause[1]
	switch {
	case l.Source < 0:
		t.fail("source", "names no group")
	case slices.ContainsFunc(s.Listeners, func(o Listeners) bool {
		return o.Name == l.Name || o.Source == l.Source || o.Gateways == l.Gateways && l.Gateways >= 0
	}):
		t.fail("name", "other listeners have the same name, source or gateways")
	}
	return l
}

// shareTopics gives each listener its topics. The counts must be final.
func (s *Scenario) shareTopics() error {
	for i := range s.Listeners {
		l := &s.Listeners[i]
		if l.Gateways >= 0 {
			l.Count = s.Groups[l.Gateways].Count
		}
		s.Groups[l.Source].Listeners, s.Groups[l.Source].gatewaysListen = l.Count, l.Gateways >= 0
	}
	for i := range s.Groups {
		if err := s.Groups[i].weighTopics(); err != nil {
			return err
		}
	}
	return nil
}
