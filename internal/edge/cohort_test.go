package edge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A crew is gateways that write alike, each with up to eight writes unanswered.
type crew struct {
	prefix   string // of their topics
	count    int
	rate     float64       // writes a second, for each
	surge    float64       // replaces rate from surgeAt on, if it is set
	late     bool          // they come to this edge only in the midst of the surge, as from one that has died
	from     time.Duration // when they begin to write
	priority bool
	visit    bool                    // they have no connections
	topic    func(member int) string // what follows the prefix, if anything
	burst    int                     // writes that fall due together, if more than one
	small    bool                    // its payloads have 40 bytes, not about 200

	members []*member
	waits   []time.Duration // of the writes that fell due after judgedFrom
	applied int             // since then
}

type member struct {
	*client
	crew          *crew
	topic         string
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
			for len(c.members) < c.count && elapsed >= c.from && (!c.late || elapsed > surgeAt+time.Second) {
				named++
				id := Identity{Name: fmt.Sprint("gw-", named), Role: Gateway, Topics: []string{c.prefix}, Priority: c.priority}
				m := &member{crew: c, client: w.visitorAs(id)}
				if !c.visit {
					m.client = w.open(id, StreamTerms)
				}
				if m.topic = c.prefix; c.topic != nil {
					m.topic += c.topic(named)
				}
				m.asker, c.members = m, append(c.members, m)
			}
			rate := c.rate
			if c.surge > 0 && elapsed > surgeAt {
				rate = c.surge
			}
			for at, mean := random.ExpFloat64(), rate*float64(len(c.members))/1000; at < mean; at += random.ExpFloat64() {
				m := c.members[random.IntN(c.count)]
				if len(m.due) == int(m.sent-m.applied) {
					ready = append(ready, m)
				}
				m.due = append(m.due, slices.Repeat([]time.Duration{w.now}, max(1, c.burst))...)
			}
		}
		ready = slices.DeleteFunc(ready, func(m *member) bool {
			for ; int(m.sent-m.applied) < min(8, len(m.due)); m.sent++ {
				size := 150 + random.IntN(100)
				if m.crew.small {
					size = 40
				}
				m.submitWrites(m.sent+1, writeOf(m.topic, strings.Repeat("x", size)))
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

// report returns meters that write seldom, and in the surge more than the capacity, but still seldom each.
func report(prefix string, topic func(int) string) *crew {
	return &crew{prefix: prefix, topic: topic, count: 40_000, rate: 0.005, surge: 0.15}
}

// inStreet gives each member a segment of letters that no other has.
func inStreet(rest string) func(int) string {
	return func(member int) string { return letters(member) + rest }
}

func letters(n int) string {
	return strings.Map(func(digit rune) rune { return digit - '0' + 'k' }, fmt.Sprint(n))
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
		"telemetry in the meters' own fleet, all by datagram": func() []*crew {
			return []*crew{{prefix: "meters/", count: 10, rate: 50, visit: true}, {prefix: "meters/", count: 40_000, rate: 0.005, surge: 0.15, visit: true}}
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
		"rare alarms beside a report, under one first segment": func() []*crew {
			return []*crew{{prefix: "acme/alarms/", count: 5000, rate: 0.005}, report("acme/meters/", nil)}
		},
		"rare alarms beside a report, in numbered fleets": func() []*crew {
			return []*crew{{prefix: "acme/fleet1/", count: 5000, rate: 0.005}, report("acme/fleet2/", nil)}
		},
		"rare alarms beside a report, with each street's name in the topics": func() []*crew {
			return []*crew{{prefix: "acme/", topic: inStreet("/alarm"), count: 5000, rate: 0.005}, report("acme/", inStreet("/energy"))}
		},
		"rare small alarms beside a report of the same names": func() []*crew {
			return []*crew{{prefix: "acme/", count: 5000, rate: 0.005, small: true}, report("acme/", nil)}
		},
		"rare single writes beside bursts of the same names and size": func() []*crew {
			return []*crew{{prefix: "acme/", count: 5000, rate: 0.005}, {prefix: "acme/", count: 10_000, rate: 0.001, surge: 0.3, burst: 3}}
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

func TestAFleetIsTheWordsThatManyRequestsShare(t *testing.T) {
	var v vocabulary
	fleetOf := func(name, topic string) uint32 {
		var w words
		addWords(&w, topic, true)
		addWords(&w, name, false)
		return v.fleet(time.Hour, &w)
	}
	for i := range 3 * roundRequests {
		fleetOf(fmt.Sprint("meter", i), "acme/"+letters(i)+"/energy")
	}
	meters := fleetOf("meter7", "acme/elm/energy")
	if fleetOf("meter8", "acme/oak/12/energy") != meters {
		t.Error("a street or a number makes another fleet")
	}
	if fleetOf("pump7", "acme/elm/energy") == meters || fleetOf("meter7", "acme/elm/alarm") == meters {
		t.Error("a request that lacks a common word is of the same fleet")
	}
}

func TestCohortsAreBoundedAndForgotten(t *testing.T) {
	w := newWorld(t, 10_000, Config{})
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 4 * roundRequests {
		w.gateway(fmt.Sprint("a", letters(random.IntN(20)), "-b", letters(random.IntN(20)), "-c", letters(random.IntN(20)), "-", i)).submit(1)
	}
	w.settle()
	if n := len(w.core.commands.queue.cohorts.list); n < maxCohorts || n > maxCohorts+1 {
		t.Errorf("there are %d cohorts", n)
	}
	w.pass(10 * usualSpan)
	if cs := &w.core.commands.queue.cohorts; len(cs.list)+len(cs.byKey)+len(cs.fleets) != 0 {
		t.Errorf("%d cohorts are left", len(cs.list))
	}
}

// The feeders reach their class of rate after about 8 s: during the surge, or just before it.
func TestSteadyGatewaysThatBeganJustBeforeASurgeDoNotWaitForIt(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for _, feeders := range []*crew{
		{prefix: "feeders/", from: surgeAt - 3*time.Second},
		{prefix: "feeders/", from: surgeAt - 6*time.Second},
		{prefix: "feeders/", from: surgeAt - 9*time.Second, visit: true},
		{prefix: "meters/", from: surgeAt - 5*time.Second, visit: true},
		{prefix: "meters/", from: surgeAt - 8*time.Second},
	} {
		feeders.count, feeders.rate = 240, 5
		overload(t, 12*time.Second, feeders, &crew{prefix: "video/", count: 10, rate: 200, surge: 600}, &crew{prefix: "meters/", count: 100, surge: 100})
		most := map[string]time.Duration{"feeders/": 50 * time.Millisecond, "meters/": 100 * time.Millisecond}[feeders.prefix]
		if p99 := feeders.p99(); p99 > most {
			t.Errorf("feeders in %s that began %v before it had a p99 of %v", feeders.prefix, surgeAt-feeders.from, p99)
		}
	}
}

// Its first steps are steady gateways that have just begun.
func TestASurgeThatGrowsSlowlyTakesLittleFromThoseThatHaveLongBeenSteady(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for meters, fleets := range map[int]int{2000: 3, 4000: 1} {
		crews := []*crew{{prefix: "meters/", count: meters, rate: 0.5}}
		for i := range 9 {
			crews = append(crews, &crew{prefix: letters(i%fleets) + "video/", count: 150, rate: 4, from: surgeAt - time.Duration(i-2)*2*time.Second})
		}
		overload(t, 12*time.Second, crews...)
		if p99 := crews[0].p99(); p99 > 50*time.Millisecond {
			t.Errorf("beside %d such fleets, %d meters had a p99 of %v", fleets, meters, p99)
		}
	}
}

func TestGatewaysThatResembleASurgingFleetDoNotWaitWithIt(t *testing.T) {
	t.Parallel()
	alarms := &crew{prefix: "acme/", count: 5000, rate: 0.005}
	overload(t, 8*time.Second, alarms, report("acme/", nil))
	var shown error
	if p99 := alarms.p99(); p99 > 50*time.Millisecond {
		shown = fmt.Errorf("their p99 was %v", p99)
	}
	knownbug.Expect(t, shown)
}

// They use seven eighths of it, as they may in a cluster that has lost a site.
func TestSteadyGatewaysThatUseMostOfTheCapacityDoNotWaitForASurge(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	meters := &crew{prefix: "meters/", count: 7000, rate: 0.5}
	overload(t, 8*time.Second, meters, &crew{prefix: "a/", count: 100, surge: 100}, &crew{prefix: "b/", count: 100, surge: 100})
	var shown error
	if p99 := meters.p99(); p99 > 500*time.Millisecond {
		shown = fmt.Errorf("their p99 was %v", p99)
	}
	knownbug.Expect(t, shown)
}
