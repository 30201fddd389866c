package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

const (
	maxCount       = 1<<31 - 2 // a gateway's number has 32 bits of its id
	maxTables      = 1<<16 - 1 // groups, and events: each has 16 bits of an id
	maxTopics      = 1 << 20   // in a group, or for each of its gateways or listeners
	maxGroupTopics = 1 << 27
	maxPayload     = 1 << 30

	// IdentityBytes is the part of a payload that names the write.
	IdentityBytes = 16
)

var aRate = bounds{lo: 1000, hi: 1e12}

// Parse reads a scenario file's text. An error names the table and the key at fault.
func Parse(text []byte) (*Scenario, error) {
	var values map[string]any
	if err := toml.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &values); err != nil {
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := syntax.Position()
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		return nil, err
	}
	var err error
	top := &table{values: values, err: &err}
	top.require("duration", "group")
	s := &Scenario{
		Seed:     1,
		Duration: top.number("duration", 0, aLength),
		Warmup:   top.number("warmup", 0, aTime),
		Drain:    top.number("drain", 60, aTime),
		TableCap: int(top.number("table_cap", 65536, integers(1, maxCount))),
		Sites:    int(top.number("sites", 1, integers(1, maxSites))),
		Replicas: int(top.number("replicas", 5, integers(3, 5))),
		Archive:  int64(top.number("archive", 0, integers(16<<20, 1<<50))),
	}
	s.Spares = int(top.number("spares", 0, integers(0, 4)))
	if top.onlyIf(s.Spares > 0, "heal_after", "a file with spares"); s.Spares > 0 {
		s.HealAfter = top.number("heal_after", 10, bounds{lo: 1, hi: 3600})
	}
	if s.Replicas == 4 {
		top.fail("replicas", "a group has 5 replicas or 3")
	}
	if v, ok := top.take("seed"); ok {
		top.check("seed", v, integers(0, math.MaxInt64))
		seed, _ := v.(int64) // a float64 would round it
		s.Seed = uint64(seed)
	}
	if s.Warmup >= s.Duration {
		top.fail("warmup", "%v leaves nothing of a duration of %v to measure", s.Warmup, s.Duration)
	}
	for _, t := range top.tables("group") {
		s.Groups = append(s.Groups, s.parseGroup(t))
	}
	for _, t := range top.tables("consumer") {
		s.Consumers = append(s.Consumers, s.parseConsumer(t))
	}
	for _, t := range top.tables("listeners") {
		s.Listeners = append(s.Listeners, s.parseListeners(t))
	}
	for _, t := range top.tables("orders") {
		s.Orders = append(s.Orders, s.parseOrders(t))
	}
	for _, t := range top.tables("event") {
		s.Events = append(s.Events, s.parseEvent(t))
	}
	if len(s.Groups) > maxTables || len(s.Events) > maxTables {
		top.fail("group", "a file holds at most %d groups and as many events", maxTables)
	}
	top.done()
	if err == nil {
		err = s.shareTopics()
	}
	if err != nil {
		return nil, err
	}
	s.sample()
	return s, nil
}

func (s *Scenario) group(name string) int {
	return slices.IndexFunc(s.Groups, func(g Group) bool { return g.Name == name })
}

func (s *Scenario) consumer(name string) int {
	return slices.IndexFunc(s.Consumers, func(c Consumer) bool { return c.Name == name })
}

func (s *Scenario) parseName(t *table) string {
	t.require("name")
	name := t.text("name")
	switch {
	case name == "" || strings.Contains(name, "/"):
		// With a slash, one group's topics could lie under another's prefix.
		t.fail("name", "%q is empty or holds a slash", name)
	case s.group(name) >= 0 || s.consumer(name) >= 0:
		t.fail("name", "%q is already taken", name)
	case replicaSelector.MatchString(name):
		t.fail("name", "%q is a replica selector", name)
	}
	return name
}

func (s *Scenario) parseGroup(t *table) Group {
	defer t.done()
	t.require("count")
	kind := t.text("kind", "reading", "command", "holder")
	t.onlyIf(kind != "holder", "backlog", "groups that write")
	g := Group{
		Name:     s.parseName(t),
		Count:    int(t.number("count", 1, integers(1, maxCount))),
		Start:    t.span("start", aTime),
		Backlog:  t.span("backlog", integers(0, maxCount)),
		Periodic: t.text("arrival", "poisson", "periodic") == "periodic",
		Interval: t.number("interval", 2, aLength),
		Burst:    t.number("burst", 1, aMultiplier),
		Skew:     t.number("skew", 1, bounds{lo: 1, hi: 1e18}),
		Command:  kind == "command",
		Holder:   kind == "holder",
		Lease:    t.text("sessions", "yield", "lease") == "lease",
		TLSOnly:  t.text("transport", "default", "tls") == "tls",
		Depth:    int(t.number("depth", 1, integers(1, maxCount))),
		Link: Link{
			RTT:       t.span("rtt", aTime),
			Loss:      t.pair("loss", aChance, aChance),
			Duplicate: t.number("duplicate", 0, aChance),
		},
	}
	late := t.pair("late", aChance, aTime)
	g.Link.LateChance, g.Link.LateMost = late[0], late[1]

	t.onlyIf(g.Periodic, "spread", `arrival = "periodic"`)
	g.Spread = t.number("spread", g.Interval, aTime)
	if g.Spread > g.Interval {
		t.fail("spread", "%v is above the interval, %v", g.Spread, g.Interval)
	}

	t.onlyIf(g.Periodic, "offset", `arrival = "periodic"`)
	g.Offset = t.number("offset", 0, aTime)
	if g.Offset >= g.Interval {
		t.fail("offset", "%v is not below the interval, %v", g.Offset, g.Interval)
	}

	g.TopicChoice = TopicChoice(t.text("topic_choice", string(AnyTopic), string(OwnTopic), string(EachTopic)))
	t.onlyIf(g.TopicChoice != EachTopic, "topic_skew", "groups that draw their topics")
	g.topicSkew, g.topicsEach = t.number("topic_skew", 0, aFactor), int(t.number("topics", 1, integers(1, maxTopics)))

	rows := list[any](t, "payload", "[weight, min, max] rows")
	if rows == nil {
		rows = []any{[]any{1.0, int64(256), int64(256)}}
	}
	total := 0.0
	for _, v := range rows {
		size := integers(IdentityBytes, maxPayload)
		row := t.row("payload", v, aFactor, size, size)
		total += row[0]
		g.payloadTotals = append(g.payloadTotals, total)
		g.Payload = append(g.Payload, t.ordered("payload", row[1], row[2]))
	}
	if total == 0 {
		t.fail("payload", "no row has any weight")
	}
	return g
}

func (s *Scenario) parseConsumer(t *table) Consumer {
	defer t.done()
	c := Consumer{
		Name:  s.parseName(t),
		Start: t.number("start", 0, aTime),
		Speed: t.number("speed", math.Inf(1), bounds{hi: math.Inf(1), above: true}),
	}
	names := list[string](t, "source", "group names")
	for _, name := range names {
		if s.group(name) < 0 {
			t.fail("source", "no group is named %q", name)
		}
	}
	for i, g := range s.Groups {
		if names == nil || slices.Contains(names, g.Name) {
			c.Sources = append(c.Sources, i)
		}
	}
	return c
}

func (s *Scenario) parseEvent(t *table) Event {
	defer t.done()
	t.require("at", "action", "target")
	e := Event{Action: Action(t.text("action"))}
	s.parseTarget(t, &e)
	if !slices.Contains(actionsOn[e.On], e.Action) {
		t.fail("action", "%q is not one of the %s actions, %q", e.Action, e.On, actionsOn[e.On])
	}
	if s.Spares > 0 && slices.Contains([]Action{Resize, Split, Wipe, Partition, Deafen}, e.Action) {
		t.fail("action", "%q cannot be in a file with spares", e.Action)
	}
	if e.On == OnGroup && s.Groups[e.Index].Holder && e.Action == Clone {
		t.fail("action", "a holder cannot be cloned")
	}
	if e.On == OnGroup && s.Groups[e.Index].TopicChoice == EachTopic && e.Action == Clone {
		t.fail("action", "a clone would write a second time to topics that get one write each")
	}
	if e.On == OnGroup {
		e.At, e.Length = t.span("at", aTime), t.span("length", aTime)
	} else {
		lengths := aTime
		if e.OnCluster() {
			lengths = aTimeOrInf
		}
		at, length := t.number("at", 0, aTime), t.number("length", 0, lengths)
		e.At, e.Length = Range{at, at}, Range{length, length}
	}
	t.onlyIf(e.On == OnGroup, "fraction", "groups")
	t.onlyIf(e.On == OnGroup && e.Action != Clone && e.Action != Vanish, "every", "groups, and not for clone or vanish")
	t.onlyIf(e.Action == Surge || e.Action == Slow, "factor", "surge and slow")
	t.onlyIf(e.Action == Cap || e.Action == SlowDisk, "rate", "cap and slow_disk")
	t.onlyIf(e.Action == Cap, "stream_rate", "cap")
	t.onlyIf(e.Action == Slow, "period", "slow")
	t.onlyIf(e.Action == OldDisk, "age", "old_disk")
	t.onlyIf(e.Action == Resize, "size", "resize")
	if size := t.number("size", 0, aLength); e.Action == Resize {
		if e.Size = int(size); size != 3 && size != 5 {
			t.fail("size", "a group has 5 replicas or 3")
		}
	}
	t.onlyIf(e.Action == Resize || e.Action == Split, "meanwhile", "resize and split")
	e.Meanwhile = Action(t.text("meanwhile", "", string(Kill), string(PowerLoss), string(Pause)))
	t.onlyIf(e.Action == Split, "moves", "split")
	e.All = t.text("moves", "half", "half", "all") == "all"
	e.Fraction = t.number("fraction", 1, aChance)
	e.Every = t.number("every", 0, aLength)
	factors := aFactor
	if e.Action == Slow {
		t.require("factor")
		factors = bounds{hi: 1, above: true}
		e.Period = t.number("period", 0.1, bounds{lo: 0.001, hi: 10})
	}
	e.Factor = t.number("factor", 1, factors)
	e.Rate, e.StreamRate = int64(t.number("rate", 0, aRate)), int64(t.number("stream_rate", 0, aRate))
	if (e.Action == Cap || e.Action == SlowDisk) && e.Rate+e.StreamRate == 0 {
		t.fail("rate", "is required")
	}
	e.Age = t.number("age", 0, aTime)
	return e
}

func (s *Scenario) parseTarget(t *table, e *Event) {
	if name, single := t.values["target"].(string); single {
		e.Selectors = []string{t.text("target")}
		if i := s.group(name); i >= 0 {
			e.On, e.Index = OnGroup, i
			return
		}
		if i := s.consumer(name); i >= 0 {
			e.On, e.Index = OnConsumer, i
			return
		}
		if name == string(OnArchive) {
			if e.On = OnArchive; s.Archive == 0 {
				t.fail("target", `%q needs one: set "archive" at the top of the file`, name)
			}
			return
		}
		if siteSelector.MatchString(name) {
			e.On = OnSite
			if s.Sites == 1 || siteNamed(name) >= s.Sites {
				t.fail("target", "%q needs more sites than %d: set \"sites\" at the top of the file", name, s.Sites)
			}
			return
		}
	} else {
		e.Selectors = list[string](t, "target", "selectors")
	}
	for i, selector := range e.Selectors {
		on := OnReplicas
		if edgeSelector.MatchString(selector) {
			on = OnEdges
		} else if !replicaSelector.MatchString(selector) {
			t.fail("target", "%q is not a selector, nor a lone group, consumer or site", selector)
		}
		if i > 0 && on != e.On {
			t.fail("target", "one event cannot act on both replicas and edges")
		}
		e.On = on
	}
}
