package past

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

func listOf(history byte, commit wire.Commit, prefix string, names ...string) Names {
	n := Names{History: [16]byte{history}, Commit: commit, Facts: []directory.Fact{directory.Directory{}.NextEra(int(history))}}
	for _, name := range names {
		n.List = append(n.List, broker.MadeName{Name: broker.Name{Name: name, Prefix: prefix}, Made: 1})
	}
	return n
}

func TestAMergeHasTheNewestNamesOfEachHistory(t *testing.T) {
	merged := Merge(
		listOf(3, 50, "later/", "both", "successor's"),
		listOf(2, 60, "", "deleted"),
		listOf(2, 70, "", "both", "parent's"),
		listOf(1, 10, "", "older than the data"),
	)
	want := []broker.Name{{Name: "both", Prefix: "later/"}, {Name: "parent's"}, {Name: "successor's", Prefix: "later/"}}
	if got := merged.MadeAfter(20); !slices.Equal(got, want) || merged.Commit != 70 {
		t.Errorf("it has %+v, through commit %d", got, merged.Commit)
	}
}

func TestOfTooManyNamesTheNewestAreSavedAndTheRestAreKnownToBeMissing(t *testing.T) {
	const size, most = 1024, maxNameBytes / 1024
	var n Names
	filter := strings.Repeat("f", size-nameOverhead-6)
	for made := range wire.Commit(most + 5) {
		n.List = append(n.List, broker.MadeName{Name: broker.Name{Name: fmt.Sprintf("%06d", made), Filter: filter}, Made: made + 1})
	}
	saved, err := ParseNames(n.Trimmed().Bytes())
	if merged := Merge(saved); err != nil || len(merged.List) != most || merged.LeftOut != 5 {
		t.Errorf("%d are saved, and those through %d are left out: %v", len(merged.List), merged.LeftOut, err)
	}
}

func TestTheNamesOfAnUnfinishedRestoreAddToTheLostOnesAndProveNothing(t *testing.T) {
	saved, _ := listOf(1, 90, "", "new").Beside(listOf(1, 70, "", "lost"))
	if merged := Merge(saved); merged.Commit != 70 || !slices.Equal(merged.MadeAfter(0), []broker.Name{{Name: "lost"}, {Name: "new"}}) {
		t.Errorf("it has %+v", merged)
	}
	if alone, due := listOf(1, 90, "", "new").Beside(Names{}); !due || !alone.Doubted || alone.Changed() == 0 || alone.Changed() == 90 {
		t.Errorf("without a file it saves %+v", alone)
	}
}

func TestTheNamesOfAnOldLogDoNotReplaceNewerOnes(t *testing.T) {
	saved, old := listOf(1, 70, "", "newer", "old"), listOf(1, 60, "", "old")
	old.Through = 1000 // after a cold start
	if _, due := old.After(saved); due {
		t.Error("they are replaced")
	}
}

func TestAFileWithoutFiltersIsReplacedThoughNoNameHasChanged(t *testing.T) {
	saved, current := listOf(1, 70, "m/", "office"), listOf(1, 70, "m/", "office")
	current.List[0].Filter = "m/+/kwh"
	if _, due := current.After(saved); !due {
		t.Error("it stays")
	}
}

func TestAMergeKeepsTheNamesThatARollbackHasLost(t *testing.T) {
	lost, rolledBack := listOf(1, 70, "", "lost", "old"), listOf(1, 60, "", "old")
	rolledBack.Through, rolledBack.Skips = 1000, wire.Skips{{From: 65, To: 990}}
	for _, merged := range []Names{Merge(lost, rolledBack), Merge(rolledBack, lost)} {
		if got := merged.MadeAfter(65); !slices.Equal(got, []broker.Name{{Name: "lost"}, {Name: "old"}}) {
			t.Errorf("it has %+v", got)
		}
	}
}
