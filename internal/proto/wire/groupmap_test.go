package wire

import (
	"fmt"
	"reflect"
	"testing"
)

// grown is a cluster of one group after two rounds of splits. The gateway "control" stays in group 0.
func grown() *Map {
	m := &Map{Roots: 1, Commands: []string{"commands/"}}
	for i, parent := range []int{0, 0, 1} {
		m = m.With(GroupSplit{Parent: parent, At: Commit(100 * (i + 1)), Stay: []Key{KeyOf("control")}, Lineup: Lineup{Number: 1, Size: 3, Begun: true}})
	}
	return m
}

func TestTwoRoundsOfSplitsMakeEvenGroups(t *testing.T) {
	m, sizes := grown(), make([]int, 4)
	for i := range 40_000 {
		sizes[Owner(m, fmt.Sprint("meter-", i))]++
		if name := fmt.Sprint("room-", i, "@group-0"); Owner(m, name) != 0 {
			t.Fatalf("%s has left the group that it chose", name)
		}
	}
	for group, size := range sizes {
		if size < 9700 || size > 10_300 {
			t.Errorf("group %d has %d of 40,000 gateways", group, size)
		}
	}
	if Owner(m, "control") != 0 {
		t.Error("a listed credential has moved")
	}
}

func TestEachRecordIsServedByOneGroup(t *testing.T) {
	m := grown()
	for i := range 200 {
		name := []byte(fmt.Sprint("meter-", i))
		for splits, commit := range []Commit{100, 101, 201, 301} {
			writer := Owner(&Map{Roots: 1, Splits: m.Splits[:splits]}, name)
			for topic, want := range map[string]int{"readings/x": Owner(m, name), "commands/x": writer, AuditTopic: writer} {
				for group := range m.Count() {
					holds := m.Writer(group, commit) == writer
					if got := holds && (Ownership{m, group}).Serves(commit, name, []byte(topic)); got != (group == want) {
						t.Fatalf("group %d serves %s of %s at %d: %v; it belongs to group %d", group, topic, name, commit, got, want)
					}
				}
			}
		}
	}
}

func FuzzSplits(f *testing.F) {
	f.Add(Frame((&Splits{Map: grown(), Planned: true}).Append(nil)).Body())
	f.Fuzz(func(t *testing.T, body []byte) {
		var m, again Splits
		if m.Decode(body) != nil {
			return
		}
		if err := again.Decode(Frame(m.Append(nil)).Body()); err != nil || !reflect.DeepEqual(m, again) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
		if owner := Owner(m.Done(), "meter-1"); owner >= m.Done().Count() {
			t.Fatalf("the owner is group %d", owner)
		}
	})
}
