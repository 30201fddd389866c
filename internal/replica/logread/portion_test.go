package logread

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// twoSplits made group 1 from group 0 at commit 100, and group 2 from group 1 at 200.
var twoSplits = &wire.Map{Roots: 1, Splits: []wire.GroupSplit{{At: 100}, {Parent: 1, At: 200}}, Commands: []string{"commands/"}}

func TestAReplicaThatLacksASplitServesNoReaderThatKnowsOfIt(t *testing.T) {
	for applied, want := range map[int]wire.Result{1: wire.RetryLater, 2: wire.OK, 3: wire.OK} {
		q := Query{Fetch: wire.Fetch{Generation: 2}}
		if q.begin(&View{Commit: 100, Ownership: wire.Ownership{Map: twoSplits.Until(applied)}}); q.Answer.Result != want {
			t.Errorf("a replica that knows of %d groups answered %v", applied, q.Answer.Result)
		}
	}
}

func TestALossFromBeforeASplitMayBeTheOtherSides(t *testing.T) {
	for after, want := range map[wire.Commit]bool{99: false, 100: true} {
		q := Query{Fetch: wire.Fetch{After: after, Generation: 2}}
		q.begin(&View{Commit: 150, Ownership: wire.Ownership{Map: twoSplits}})
		if q.truncate(Lacks); q.Answer.Sure != want {
			t.Errorf("a reader after %d was told that it surely lacks records: %t", after, q.Answer.Sure)
		}
	}
}

func TestOneGroupServesEachRecordWhateverItsReaderKnows(t *testing.T) {
	for i := range 64 {
		r := &wire.Record{Commit: 50, Credential: fmt.Append(nil, "meter", i), Topic: []byte([]string{"meters/m", "commands/m"}[i%2])}
		served := map[int]bool{}
		for known := 1; known <= 3; known++ {
			count := 0
			for group := range known {
				generation, _ := twoSplits.Until(known).LastSplit(group)
				if p := portionOf(wire.Ownership{Map: twoSplits, Group: group}, generation); p.has(r) {
					count, served[group] = count+1, true
				}
			}
			if count != 1 {
				t.Errorf("a reader of %d groups gets %s's record %d times", known, r.Credential, count)
			}
		}
		for group := range 3 {
			if kept := inheritance(wire.Ownership{Map: twoSplits, Group: group}); kept.has(r) != served[group] {
				t.Errorf("group %d may have to serve %s's record: %t, and keeps it: %t", group, r.Credential, served[group], kept.has(r))
			}
		}
	}
}
