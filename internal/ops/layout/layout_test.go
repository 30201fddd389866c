package layout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
)

func numbered(prefix string, count int) (hosts []string) {
	for i := range count {
		hosts = append(hosts, fmt.Sprint(prefix, i))
	}
	return hosts
}

// checkLayout requires the rules, and returns how unevenly replicas and preferred primaries lie.
func checkLayout(t *testing.T, dealt, hosts []string, sites config.Sites, size int) (replicas, primaries int) {
	t.Helper()
	held, led := map[string]int{}, map[string]int{}
	for _, host := range hosts {
		held[host], led[host] = 0, 0
	}
	for group := range slices.Chunk(dealt, size) {
		led[group[0]]++
		atSite := map[string]int{}
		for i, host := range group {
			held[host]++
			atSite[sites.Of(host)]++
			if slices.Index(group, host) != i || !slices.Contains(hosts, host) || len(sites) > 0 && 2*atSite[sites.Of(host)] > size {
				t.Fatalf("a group is on %v, of the sites %v", group, sites)
			}
		}
	}
	gap := func(m map[string]int) int {
		counts := slices.Collect(maps.Values(m))
		return slices.Max(counts) - slices.Min(counts)
	}
	return gap(held), gap(led)
}

func TestGroupsAreDealtEvenly(t *testing.T) {
	for _, size := range []int{3, 5} {
		for count := size; count <= 24; count++ {
			for groups := 1; groups <= 12; groups++ {
				hosts := numbered("r", count)
				dealt, err := Deal(hosts, nil, groups, size)
				if err != nil {
					t.Fatal(err)
				}
				if replicas, primaries := checkLayout(t, dealt, hosts, nil, size); replicas > 1 || primaries > 1 {
					t.Errorf("%d groups of %d on %d hosts: %v", groups, size, count, dealt)
				}
			}
		}
	}
}

func TestLosingASiteLeavesEveryGroupAQuorum(t *testing.T) {
	for _, counts := range [][]int{{2, 2, 1}, {7, 7, 6}, {10, 2, 1}, {1, 1, 1, 1, 1}, {4, 4, 4, 4}} {
		sites := config.Sites{}
		for i, count := range counts {
			sites[fmt.Sprint("site", i)] = numbered(fmt.Sprint("s", i, "-"), count)
		}
		for groups := 1; groups <= 8; groups++ {
			dealt, err := Deal(sites.Hosts(), sites, groups, 5)
			if err != nil {
				t.Fatal(err)
			}
			if _, primaries := checkLayout(t, dealt, sites.Hosts(), sites, 5); primaries > 1 {
				t.Errorf("%d groups on %v: %v", groups, counts, dealt)
			}
		}
	}
	for want, sites := range map[string]config.Sites{
		"room for 4":  {"a": numbered("a", 5), "b": numbered("b", 5)},
		"given twice": {"a": {"x", "y"}, "b": {"x", "z"}, "c": {"w"}},
	} {
		if _, err := Deal(sites.Hosts(), sites, 2, 5); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", sites, err, want)
		}
	}
}

func TestSpreadingMovesNoMoreThanItMust(t *testing.T) {
	dealt, _ := Deal(numbered("r", 5), nil, 4, 5)
	var spec config.Spec
	if err := spec.Place(dealt, nil, 1, config.DefaultBasePort); err != nil {
		t.Fatal(err)
	}
	c := config.Cluster{Groups: make([]config.ID, 4), Replicas: spec.Replicas}
	for _, step := range []struct {
		hosts []string
		moves int
	}{{numbered("r", 5), 0}, {numbered("r", 10), 10}, {numbered("r", 20), 15}, {numbered("r", 6)[1:], 4}} {
		spread, err := Spread(c, step.hosts, nil)
		if err != nil {
			t.Fatal(err)
		}
		moves, byGroup := 0, make([]int, 4)
		for i := range spread {
			if spread[i] != dealt[i] {
				moves++
				byGroup[i/5]++
			}
		}
		if replicas, primaries := checkLayout(t, spread, step.hosts, nil, 5); replicas > 0 || primaries > 1 || moves != step.moves || slices.Max(byGroup) > slices.Min(byGroup)+1 {
			t.Errorf("%d moves lead from %v to %v", moves, dealt, spread)
		}
	}
}

func TestAHostIsNotGivenTwice(t *testing.T) {
	_, err := Deal([]string{"r0", "r1", "R0"}, nil, 2, 3)
	wantError(t, err, "given twice")
}

func TestASpreadKeepsTheRulesInAnyOrderOfMoves(t *testing.T) {
	before := config.Sites{"a": {"r0", "r1"}, "b": {"r2", "r3"}, "c": {"r4"}}
	for _, after := range []config.Sites{
		{"a": {"r0", "r5"}, "b": {"r3", "r6"}, "c": {"r4"}},
		{"a": {"r0", "r1", "r6"}, "b": {"r2", "r3", "r7"}, "c": {"r4", "r5", "r8"}},
		{"a": {"r5"}, "b": {"r6", "r7"}, "c": {"r8", "r9"}},
		{"a": {"r1", "r5"}, "c": {"r4", "r6"}, "d": {"r7", "r8"}},
	} {
		for groups := 1; groups <= 8; groups++ {
			dealt := must(Deal(before.Hosts(), before, groups, 5))
			var spec config.Spec
			if err := spec.Place(dealt, nil, 1, config.DefaultBasePort); err != nil {
				t.Fatal(err)
			}
			c := config.Cluster{Groups: make([]config.ID, groups), Replicas: spec.Replicas, Sites: before}
			spread, all := must(Spread(c, after.Hosts(), after)), config.Sites{}
			for _, site := range []string{"a", "b", "c", "d"} {
				all[site] = slices.Concat(before[site], after[site])
			}
			checkLayout(t, spread, after.Hosts(), after, 5)
			for done := range 1 << 5 { // the indexes that have moved
				between := slices.Clone(dealt)
				for place := range between {
					if done>>(place%5)&1 == 1 {
						between[place] = spread[place]
					}
				}
				checkLayout(t, between, all.Hosts(), all, 5)
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}
