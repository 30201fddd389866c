package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

// written counts a group's writes by topic.
func written(s *Scenario, group int) map[string]int {
	counts := map[string]int{}
	for d := range s.Devices(0, 1) {
		for n := range d.Writes() {
			if d.ID.Group() == group {
				counts[s.Groups[group].TopicName(s.Topic(d.ID, n))]++
			}
		}
	}
	return counts
}

func TestEachListenerGetsOneCommand(t *testing.T) {
	for _, scale := range []float64{1, 0.37, 5} {
		s, err := parse(t, "duration = 100\n[[group]]\nname = 'meters'\ncount = 103\n"+
			"[[group]]\nname = 'orders'\ncount = 10\nbacklog = 3\nburst = 4\ntopic_choice = 'each'\n"+
			"[[listeners]]\nname = 'l'\nsource = 'orders'\ngateways = 'meters'\n").With(Overrides{Scale: scale})
		if err != nil {
			t.Fatal(err)
		}
		want := map[string]int{}
		for i := range s.Groups[0].Count {
			want[fmt.Sprintf("$drill/orders/%d/0", i)] = 1
		}
		if got := written(s, 1); !maps.Equal(got, want) || s.FixedTopics() != 1 {
			t.Errorf("scale %v: %d fixed topics, and the commands went to %v", scale, s.FixedTopics(), got)
		}
	}
}

func TestGatewaysKeepToTheirOwnTopics(t *testing.T) {
	s := parse(t, minimal+"topics = 3\ntopic_skew = 1\ntopic_choice = 'own'\n")
	for d := range s.Devices(0, 1) {
		for n := range d.Writes() {
			if topic := s.Groups[0].TopicName(s.Topic(d.ID, n)); !strings.HasPrefix(topic, fmt.Sprintf("$drill/g/%d/", d.ID.Index())) {
				t.Fatalf("%s wrote to %s", s.Name(d.ID), topic)
			}
		}
	}
	if got := written(s, 0); len(got) != 30 || s.FixedTopics() != 0 {
		t.Errorf("%d fixed topics, and writes to %v", s.FixedTopics(), got)
	}
}

func TestOffsetMovesEveryTick(t *testing.T) {
	for d := range parse(t, minimal+"arrival = 'periodic'\ninterval = 40\noffset = 15\nspread = 2\nstart = 20\n").Devices(0, 1) {
		first, _ := d.NextTick()
		second, _ := d.NextTick()
		if _, more := d.NextTick(); first < 55 || first > 57 || second < 95 || second > 97 || more > 0 {
			t.Errorf("ticks at %v and %v, and then %d writes", first, second, more)
		}
	}
}

func TestResumedDeviceCarriesOn(t *testing.T) {
	for _, keys := range []string{"", "arrival = 'periodic'\n", "backlog = 2\nburst = 3\ntopics = 200\ntopic_choice = 'each'\n"} {
		s := parse(t, minimal+keys)
		straight := s.Gateway(0, 3)
		for place, made := straight.Place(), uint64(straight.Backlog); ; {
			resumed := s.Gateway(0, 3)
			resumed.Resume(place, made)
			at, writes := resumed.NextTick()
			if wantAt, want := straight.NextTick(); at != wantAt || writes != want {
				t.Fatalf("%q: %d writes at %v, want %d at %v", keys, writes, at, want, wantAt)
			} else if want == 0 {
				break
			}
			place, made = resumed.Place(), made+uint64(writes)
		}
	}
}

func TestASiteHasReplicasAndEdges(t *testing.T) {
	for target, want := range map[string][]string{
		"site0": {"replica0", "replica3", "edge0", "edge3"}, "site2": {"replica2", "edge2"}, SiteOfPrimary: {"replica1", "replica4", "edge1"},
	} {
		s := parse(t, "sites = 3\n"+minimal+event("at=1; action='kill'; target='"+target+"'"))
		replicas, edges := s.AtSite(&s.Events[0], 4, 5, 4)
		if got := slices.Concat(replicas.Selectors, edges.Selectors); !slices.Equal(got, want) || s.EdgesNeeded() != 3 {
			t.Errorf("%s is %v, and needs %d edges", target, got, s.EdgesNeeded())
		}
	}
}

func TestWarmRunSamplesWholeClientsOnEveryShard(t *testing.T) {
	s, err := parse(t, "duration = 9\n[[group]]\nname = 'g'\ncount = 163840\n[[group]]\nname = 'tls'\ncount = 16\ntransport = 'tls'\n").With(Overrides{Warm: true})
	if err != nil {
		t.Fatal(err)
	}
	for shard := range 16 {
		var whole [2]int
		for d := range s.WholeDevices(shard, 16) {
			whole[d.ID.Group()]++
		}
		if whole != [2]int{16, 1} {
			t.Errorf("shard %d has %v whole clients", shard, whole)
		}
	}
}
