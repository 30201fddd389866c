package views

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// threeViews has numbers 1 to 10 from before the table, 11 to 20 of view 0xa, 21 to 30 of 0xb, and the rest of 0xc.
func threeViews() Table { return Table{}.Begin(0xa, 1, 10).Begin(0xb, 2, 20).Begin(0xc, 3, 30) }

func TestAt(t *testing.T) {
	for number, want := range map[wire.Commit]Span{
		1: {0xa, 10, true}, 10: {0xa, 10, true}, 11: {0xa, 20, false}, 20: {0xa, 20, false},
		21: {0xb, 30, false}, 31: {0xc, ^wire.Commit(0), false},
	} {
		if got := threeViews().At(number); got != want {
			t.Errorf("number %d is in %+v, want %+v", number, got, want)
		}
	}
}

func TestShared(t *testing.T) {
	table := threeViews().Doubt(27)
	for _, c := range []struct {
		why     string
		view    wire.ViewID
		after   wire.Commit
		through wire.Commit
	}{
		{"the end of a view", 0xa, 20, 20},
		{"a later view vouches for earlier numbers", 0xc, 5, 5},
		{"the last view has no end", 0xc, 99, 99},
		{"the view went on in another history", 0xa, 25, 20},
		{"a view of another history", 0xd, 25, 0},
		{"number 0 is in every history", 0xd, 0, 0},
		{"a doubted number with its view", 0xb, 28, 28},
		{"a doubted number alone", 0, 28, 27},
		{"the last doubted number", 0, 30, 27},
		{"the last number that is sure", 0, 27, 27},
		{"a skipped number alone", 0, 50, 40},
		{"a number of the new history", 0, 31, 31},
	} {
		if through := table.Shared(wire.Place{View: c.view, After: c.after}, wire.Skips{{From: 40, To: 90}}); through != c.through {
			t.Errorf("%s: shared through %d, want %d", c.why, through, c.through)
		}
	}
}

func TestTheReaderOfAnUnknownRunAcceptsOnlyLossesOfRecordsThatItHasRead(t *testing.T) {
	const run, old, successor, sibling, now = 1 << 32, 1 << 48, 2 << 48, 3 << 48, 999
	table := Table{}.Begin(old|run|1, 1, 0).BeginRun(2*run|1, 2, 20, 17).BeginHistory(successor >> 48)
	skips := wire.Skips{{From: 20, To: 300, Unsure: 3, Branch: 100, Root: 10}}
	for _, c := range []struct {
		why                        string
		place                      wire.Place
		lastLost, shared, accepted wire.Commit
	}{
		{"its run is known", wire.Place{View: old | run | 2, After: 50}, 300, 17, 0},
		{"it has read all that is lost", wire.Place{View: old | 3*run, After: 50}, 17, wire.BeforeRecords, now},
		{"a doubted record is lost", wire.Place{View: old | 3*run, After: 50}, 18, wire.BeforeRecords, 0},
		{"an earlier salvage had all that is lost", wire.Place{View: sibling | 3*run, After: 120}, 10, wire.BeforeRecords, now},
		{"an earlier salvage lacked a lost record", wire.Place{View: sibling | 3*run, After: 120}, 11, wire.BeforeRecords, 0},
		{"no salvage shows where it parted", wire.Place{View: successor | 3*run, After: 300}, 5, wire.BeforeRecords, 0},
		{"nothing is lost", wire.Place{View: successor | 3*run, After: 300}, 0, wire.BeforeRecords, now},
	} {
		if shared, accepted := table.Resume(c.place, skips, c.lastLost, now); shared != c.shared || accepted != c.accepted {
			t.Errorf("%s: it is offered %d, accepting losses by %d", c.why, shared, accepted)
		}
	}
}

func TestAnUnknownViewIsJudgedByItsRun(t *testing.T) {
	const first, second, other = 1 << 32, 2 << 32, 3 << 32
	table := Table{}.Begin(first|1, 1, 0).Begin(other|2, 2, 10).BeginRun(second|1, 3, 20, 17)
	if got := table.At(15).ID; got != first|2 {
		t.Errorf("the second view's id is %x", got)
	}
	for view, want := range map[wire.ViewID]wire.Commit{first | 3: 17, second | 2: 0, other | 1: 0} {
		if got := table.Shared(wire.Place{View: view, After: 19}, nil); got != want {
			t.Errorf("view %x is shared through %d, want %d", view, got, want)
		}
	}
	if got := table.Doubt(12).Shared(wire.Place{View: first | 3, After: 19}, nil); got != 12 {
		t.Errorf("after a salvage it is shared through %d", got)
	}
}

func TestOnlyASalvageChangesTheHistoryInAnID(t *testing.T) {
	const history = 7
	table := Table{}.Begin(history<<48|1, 1, 0).BeginRun(9<<48|1<<32, 2, 10, 10).BeginRun(2<<32, 3, 20, 20).BeginHistory(history).Begin(3, 4, 30)
	for number, want := range map[wire.Commit]wire.ViewID{5: history, 15: history, 25: history + 1, 35: history + 1} {
		if got := table.At(number).ID >> 48; got != want {
			t.Errorf("commit %d is of history %d, want %d", number, got, want)
		}
	}
}

func TestAForgottenViewIsUnknown(t *testing.T) {
	var table Table
	for i := range uint64(Max + 1) {
		table = table.Begin(i+1, i, wire.Commit(10*i))
	}
	if table.Len() > Max {
		t.Errorf("the table has %d views", table.Len())
	}
	if through := table.Shared(wire.Place{View: 1, After: 5}, nil); through != 0 {
		t.Errorf("a forgotten view is shared through %d", through)
	}
	if table.Shared(table.Place(5), nil) != 5 || !table.At(5).Earlier {
		t.Errorf("the table refuses its own place %+v among forgotten views", table.Place(5))
	}
}

func encoded(t testing.TB, table Table) []byte {
	var out bytes.Buffer
	e := flat.NewEncoder(&out)
	table.Encode(e)
	if _, err := e.Flush(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func decoded(data []byte) (Table, error) {
	d := flat.NewDecoder(bufio.NewReader(bytes.NewReader(data)))
	return Decode(d, 40), d.Err()
}

func TestACheckpointKeepsTheTable(t *testing.T) {
	want := threeViews().Doubt(27)
	if got, err := decoded(encoded(t, want)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v, %v; want %+v", got, err, want)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encoded(f, threeViews().Doubt(27)))
	f.Fuzz(func(t *testing.T, data []byte) {
		table, err := decoded(data)
		if err != nil {
			return
		}
		if again, err := decoded(encoded(t, table)); err != nil || !reflect.DeepEqual(again, table) {
			t.Errorf("%+v was read again as %+v, %v", table, again, err)
		}
	})
}
