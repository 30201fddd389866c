package scenario

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func load(t *testing.T, name string, scale float64) *Scenario {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", "..", "..", "scenarios", name))
	if err != nil {
		t.Fatal(err)
	}
	s, err := parse(t, string(text)).With(Overrides{Scale: scale})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestCheckValues(t *testing.T) {
	if got := Mix(0); got != 0xE220A8397B1DCDAF {
		t.Errorf("mix(0) = %X", got)
	}
	if got := (&Scenario{Seed: 1}).draws(1, 2, 3).hash(4); got != 0xF3680714CE7606C0 {
		t.Errorf("H(1, 2, 3, 4) = %X", got)
	}
	s := load(t, "steady.toml", 1)
	d := s.Gateway(0, 0)
	at, _ := d.NextTick()
	first := fmt.Sprintf("%.6f %s %d", at, s.Groups[0].TopicName(s.Topic(d.ID, 0)), len(s.Payload(nil, d.ID, 0)))
	if first != "16.465769 $drill/meters/205 271" {
		t.Errorf("first write: %s", first)
	}
	for name, want := range map[string]uint64{"steady.toml": 25283, "pipeline.toml": 16840, "failover.toml": 38310} {
		for _, shards := range []int{1, 7} {
			s, writes, size := load(t, name, 0.001), uint64(0), 0
			for shard := range shards {
				for d := range s.Devices(shard, shards) {
					writes += d.Writes()
					for n := range d.Writes() {
						size += len(s.Payload(nil, d.ID, n))
					}
				}
			}
			if writes != want || name == "steady.toml" && size != 6423801 {
				t.Errorf("%s on %d shards: %d writes of %d bytes, want %d writes", name, shards, writes, size, want)
			}
		}
	}
}

func TestShippedScenariosParse(t *testing.T) {
	names, _ := filepath.Glob("../../../scenarios/*.toml")
	if len(names) < 4 {
		t.Fatalf("found only %v", names)
	}
	for _, name := range names {
		load(t, filepath.Base(name), 1)
	}
}

const minimal = "duration = 100\n[[group]]\nname = 'g'\ncount = 10\n"

func event(keys string) string { return "[[event]]\n" + strings.ReplaceAll(keys, "; ", "\n") + "\n" }

func TestErrorsNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                           "duration: is required",
		"duration = 1":                               "group: is required",
		"duration = \n":                              "line 1",
		"sead = 1\n" + minimal:                       `"sead": unknown key`,
		"seed = -1\n" + minimal:                      "seed: -1 is not an integer",
		"drain = inf\n" + minimal:                    "drain: +Inf is not",
		"warmup = nan\n" + minimal:                   "warmup: NaN is not",
		minimal + "colour = 1":                       `[[group]] 1, "colour": unknown key`,
		minimal + "depth = 1.5":                      "depth: 1.5 is not an integer",
		minimal + "rtt = [2, 1]":                     "runs backwards",
		minimal + "loss = 0.1":                       "loss: 0.1 is not a list of 2",
		minimal + "loss = [0, 2]":                    "loss: 2 is not",
		minimal + "interval = 0":                     "interval: 0 is not",
		minimal + "spread = 1":                       "spread: is only for",
		minimal + "offset = 1":                       "offset: is only for",
		minimal + "arrival = 'periodic'\noffset = 2": "offset: 2 is not below",
		minimal + "topic_choice = 'each'\ntopic_skew = 1":                              "topic_skew: is only for",
		minimal + "topic_choice = 'own'\n[[listeners]]\nname='l'\nsource='g'\ncount=1": "cannot be \"own\"",
		minimal + event("at=1; action='kill'; target='site0'"):                         "needs more sites than 1",
		"sites = 3\n" + minimal + event("at=1; action='kill'; target='site3'"):         "needs more sites than 3",
		"sites = 3\n" + minimal + event("at=1; action='wipe'; target='site1'"):         "not one of the site actions",
		minimal + "kind = 'x'":                                                 `kind: "x" is not one of`,
		minimal + "payload = [[1,8,9]]":                                        "payload: 8 is not",
		minimal + "payload = []":                                               "payload: must be a list",
		minimal + "[[consumer]]\nname='g'":                                     "already taken",
		minimal + "[[consumer]]\nname='all'":                                   "replica selector",
		minimal + "[[consumer]]\nname='c'\nsource=['h']":                       `no group is named "h"`,
		minimal + event("at=1; action='melt'; target='g'"):                     `"melt" is not one of the group actions`,
		minimal + event("at=1; action='wipe'; target='edge0'"):                 "not one of the edge actions",
		minimal + event("at=1; action='kill'; target='replica5'"):              `"replica5" is not a selector`,
		minimal + event("at=1; action='kill'; target='all'; meanwhile='kill'"): "resize and split",
		minimal + event("at=1; action='kill'; target=['all','edge1']"):         "both replicas and edges",
		minimal + event("at=[1,2]; action='kill'; target='all'"):               "at:",
		minimal + event("at=1; action='outage'; target='g'; length=inf"):       "length: +Inf",
		minimal + event("at=1; action='clone'; target='g'; every=2"):           "every: is only for",
		minimal + event("at=1; action='kill'; target='all'; fraction=0.5"):     "fraction: is only for",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestFileSavedOnWindows(t *testing.T) {
	s := parse(t, "\ufeff"+strings.ReplaceAll("seed = 9007199254740993\n\n"+minimal, "\n", "\r\n"))
	if s.Seed != 9007199254740993 || s.Groups[0].Count != 10 {
		t.Errorf("got %+v", s)
	}
}

func TestOverrides(t *testing.T) {
	seed := uint64(0)
	s, err := parse(t, minimal+"rtt = 1\n[[consumer]]\nname='c'\nspeed=100").With(Overrides{Scale: 0.25, Seed: &seed, IdealLinks: true})
	if err != nil || s.Groups[0].Count != 3 || s.TableCap != 16384 || s.Consumers[0].Speed != 25 || s.Seed != 0 || s.Groups[0].Link != (Link{}) {
		t.Errorf("got %+v, %v", s, err)
	}
	for _, o := range []Overrides{{Scale: -1}, {Scale: math.NaN()}, {Scale: 1e30}, {TableCap: -1}} {
		if _, err := s.With(o); err == nil {
			t.Errorf("%+v was accepted", o)
		}
	}
}

func TestEventsShapeTheTicks(t *testing.T) {
	const ticking = minimal + "arrival='periodic'\ninterval=1\nspread=0\nstart=10\nbacklog=5\n"
	for events, want := range map[string]uint64{
		"": 95,
		event("at=20; action='outage'; target='g'; length=10"):                             95,
		event("at=20; action='reboot'; target='g'; length=10"):                             85,
		event("at=20; action='vanish'; target='g'"):                                        15,
		event("at=5; action='vanish'; target='g'"):                                         0,
		event("at=20; action='vanish'; target='g'; fraction=0"):                            95,
		event("at=20; action='clone'; target='g'; length=7"):                               102,
		strings.Repeat(event("at=90; action='surge'; target='g'; length=50; factor=2"), 2): 125,
	} {
		total := uint64(0)
		for d := range parse(t, ticking+events).Devices(0, 10) {
			total += d.Writes()
		}
		if total != want {
			t.Errorf("%q: %d writes, want %d", events, total, want)
		}
	}
}

func TestLinkRates(t *testing.T) {
	s := parse(t, minimal+"rtt=[0.1,0.3]\nloss=[0.1,0.3]\nduplicate=0.5\nlate=[0.1,2]")
	for dir, want := range map[Direction]float64{Request: 0.9 * 1.5, Reply: 0.7 * 1.5} {
		const messages = 100000
		arrivals, total := 0.0, 0.0
		for m := range uint64(messages) {
			delays, copies := s.Fate(0, dir, m)
			arrivals, total = arrivals+float64(copies), total+delays[0]+delays[1]
		}
		if math.Abs(arrivals/messages-want) > 0.01 || math.Abs(total/arrivals-0.2) > 0.005 {
			t.Errorf("direction %d: %v arrivals a message after %v s", dir, arrivals/messages, total/arrivals)
		}
	}
}

func TestResolve(t *testing.T) {
	busy := []bool{false, true, false, false, false}
	for target, want := range map[string][]int{
		"'primary'": {2}, "'all'": {0, 1, 2, 3, 4}, "['backup2','backup1','replica0']": {0, 3},
		"'backup4'": nil, "'edge3'": {3}, "'edge5'": nil, "'edges'": {0, 1, 2, 3, 4},
	} {
		got, err := parse(t, minimal+event("at=1; action='kill'; target="+target)).Events[0].Resolve(2, busy)
		if !slices.Equal(got, want) || (err != nil) != (want == nil) {
			t.Errorf("%s: got %v, %v; want %v", target, got, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimal + "payload=[[1,16,20]]\n" + event("at=1; action='kill'; target=['all']; length=inf"))
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse([]byte(text)); err == nil && s.Topic(0, 0) >= s.Groups[0].TopicCount() {
			t.Error("drew a topic that does not exist")
		}
	})
}
