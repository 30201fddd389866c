package edge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A crew is gateways that write alike, each with up to eight writes unanswered.
type crew struct {
	prefix   string // of their topics
	count    int
	rate     float64 // writes a second, for each
	surge    float64 // replaces rate from surgeAt on, if it is set
	late     bool    // they come to this edge only in the midst of the surge, as from one that has died
	priority bool

	members []*member
	waits   []time.Duration // of the writes that fell due after judgedFrom
	applied int             // since then
}

type member struct {
	*client
	crew          *crew
	due           []time.Duration // of the writes that are not acknowledged
	sent, applied wire.RequestNum
}

const (
	capacity   = 4000 // writes a second
	surgeAt    = 20 * time.Second
	judgedFrom = surgeAt + 2*time.Second
)

func (m *member) Answer(message wire.Message) {
	a := message.(*wire.Answer)
	if m.session = a.Session; len(a.Replies) != 1 || a.Replies[0].Result != wire.Applied {
		m.w.t.Fatalf("%s was told %+v", m.conn.identity.Name, a)
	}
	if now := m.w.now - time.Hour; now > judgedFrom {
		m.crew.applied++
	}
	m.judge(m.due[0])
	m.due, m.applied = m.due[1:], m.applied+1
}

func (m *member) judge(due time.Duration) {
	if due-time.Hour > judgedFrom {
		m.crew.waits = append(m.crew.waits, m.w.now-due)
	}
}

func (c *crew) p99() time.Duration {
	for _, m := range c.members {
		for _, due := range m.due {
			m.judge(due)
		}
		m.due = nil
	}
	slices.Sort(c.waits)
	return c.waits[len(c.waits)*99/100]
}

// overload runs crews against a primary that applies capacity writes a second, until so long after the surge began.
func overload(t *testing.T, length time.Duration, crews ...*crew) {
	config := Config{Grant: capacity * 250 / 100} // about 10 ms
	w, random, named := newWorld(t, 100_000, config), rand.New(rand.NewPCG(1, 2)), 0
	w.primary.Forget = true
	var pipeline []wire.Batch
	var ready []*member
	for elapsed, room := time.Duration(0), 0; elapsed < surgeAt+length; elapsed += time.Millisecond {
		w.now += time.Millisecond
		for _, c := range crews {
			for len(c.members) < c.count && (!c.late || elapsed > surgeAt+time.Second) {
				named++
				m := &member{crew: c, client: w.open(Identity{Name: fmt.Sprint("gw-", named), Role: Gateway, Topics: []string{c.prefix}, Priority: c.priority}, StreamTerms)}
				m.asker, c.members = m, append(c.members, m)
			}
			rate := c.rate
			if c.surge > 0 && elapsed > surgeAt {
				rate = c.surge
			}
			for at, mean := random.ExpFloat64(), rate*float64(len(c.members))/1000; at < mean; at += random.ExpFloat64() {
				m := c.members[random.IntN(c.count)]
				if m.due = append(m.due, w.now); len(m.due) == int(m.sent-m.applied)+1 {
					ready = append(ready, m)
				}
			}
		}
		ready = slices.DeleteFunc(ready, func(m *member) bool {
			for ; int(m.sent-m.applied) < min(8, len(m.due)); m.sent++ {
				m.submitWrites(m.sent+1, writeOf(m.crew.prefix, strings.Repeat("x", 150+random.IntN(100))))
			}
			return int(m.sent-m.applied) == len(m.due)
		})
		if elapsed%TickInterval == 0 {
			w.announce()
			w.core.Tick(w.now)
		}
		pipeline, room = append(pipeline, w.take()...), min(room, 0)+capacity/1000
		for ; room > 0 && len(pipeline) > 0; pipeline = pipeline[1:] {
			before := w.primary.Logged
			w.fromReplica(w.leader(), w.commit(pipeline[0]))
			room -= w.primary.Logged - before
		}
	}
}

func TestThoseWhoseRateHasNotGrownDoNotWaitForASurge(t *testing.T) {
	surging := func(prefix string) *crew { return &crew{prefix: prefix, count: 2000, rate: 0.5, surge: 6} }
	for name, crews := range map[string]func() []*crew{ // the first crew is the bystander
		"telemetry beside meters": func() []*crew {
			return []*crew{{prefix: "telemetry/", count: 10, rate: 50}, surging("meters/")}
		},
		"telemetry in the meters' own fleet": func() []*crew {
			return []*crew{{prefix: "meters/", count: 10, rate: 50}, surging("meters/")}
		},
		"telemetry from an edge that has died": func() []*crew {
			return []*crew{{prefix: "telemetry/", count: 10, rate: 50, late: true}, surging("meters/")}
		},
		"meters beside a tenth of their fleet that uploads": func() []*crew {
			return []*crew{{prefix: "meters/", count: 2700, rate: 0.5}, {prefix: "meters/", count: 300, rate: 0.5, surge: 100}}
		},
		"meters that use half of the capacity, beside three new fleets": func() []*crew {
			fleets := []*crew{{prefix: "meters/", count: 4000, rate: 0.5}}
			for _, prefix := range []string{"a/", "b/", "c/"} {
				fleets = append(fleets, &crew{prefix: prefix, count: 100, surge: 100})
			}
			return fleets
		},
		"meters beside a publisher that doubles its usual rate": func() []*crew {
			return []*crew{{prefix: "meters/", count: 3000, rate: 0.5}, {prefix: "video/", count: 10, rate: 200, surge: 400}}
		},
		"new priority commands at a quarter of the capacity": func() []*crew {
			return []*crew{{prefix: "valves/", count: 100, surge: 10, priority: true}, surging("meters/")}
		},
		"meters beside priority credentials that flood": func() []*crew {
			return []*crew{{prefix: "meters/", count: 2500, rate: 0.5}, {prefix: "valves/", count: 100, surge: 100, priority: true}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const length = 8 * time.Second
			all, applied := crews(), 0
			overload(t, length, all...)
			if p99 := all[0].p99(); p99 > 50*time.Millisecond {
				t.Errorf("their p99 was %v", p99)
			}
			for _, c := range all {
				applied += c.applied
			}
			if possible := capacity * int((surgeAt + length - judgedFrom).Seconds()); applied < possible*95/100 {
				t.Errorf("%d writes were applied, of %d that were possible", applied, possible)
			}
		})
	}
}

func TestALongSurgeEarnsNoRight(t *testing.T) {
	slow.Skip(t)
	meters := &crew{prefix: "meters/", count: 4000, rate: 0.5}
	overload(t, 4*usualSpan, meters, &crew{prefix: "video/", count: 100, rate: 1, surge: 40})
	if p99 := meters.p99(); p99 > 50*time.Millisecond {
		t.Errorf("the meters' p99 was %v", p99)
	}
}

func TestFleetsComeFromRightsOrElseFromNames(t *testing.T) {
	for want, ids := range map[string][]Identity{
		"meters":  {{Name: "a", Topics: []string{"meters/7/"}}, {Name: "b", Topics: []string{"meters/", "alarms/"}}, {Name: "meters/north"}},
		"gw-":     {{Name: "gw-7"}, {Name: "gw-80"}, {Name: "pump", Topics: []string{"gw-9/readings"}}},
		"billing": {{Name: "billing"}},
	} {
		for _, id := range ids {
			if got := fleetOf(&id); got != want {
				t.Errorf("%+v is of fleet %q, want %q", id, got, want)
			}
		}
	}
}

func TestCohortsAreBoundedAndForgotten(t *testing.T) {
	w := newWorld(t, 10_000, Config{})
	for i := range 2 * maxCohorts {
		w.gateway(strings.Repeat("a", 1+i/32) + "-" + strings.Repeat("b", 1+i%32)).submit(1)
	}
	w.settle()
	if n := len(w.core.commands.queue.cohorts.list); n != maxCohorts+1 {
		t.Errorf("there are %d cohorts", n)
	}
	w.pass(10 * usualSpan)
	if cs := &w.core.commands.queue.cohorts; len(cs.list)+len(cs.byKey) != 0 {
		t.Errorf("%d cohorts are left", len(cs.list))
	}
}
