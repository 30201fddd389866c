package broker

import (
	"bytes"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestABranchInASkipOutlastsACheckpoint(t *testing.T) {
	b, head := New(), vsr.Header{}
	apply := func(last wire.Commit, command []byte) {
		e := vsr.Seal(vsr.Header{Parent: head.Sum, Op: head.Op + 1, Last: last, Numbers: 1, Kind: vsr.KindBatch, Format: raised(wire.Format4)},
			append(make([]byte, vsr.HeaderSize), command...))
		b.Apply(e, nil)
		head = e.Header
	}
	apply(100, AppendDisown(nil))
	apply(1000, AppendBranch(nil, 600, 70))
	apply(1001, AppendBranch(nil, 500, 80))
	apply(1002, AppendBranch(nil, 400, 200)) // from a better disk than this one
	apply(1003, AppendBranch(nil, 99, 10))   // this log's own past
	loaded, err := Load(bytes.NewReader(checkpointOf(t, b)))
	if err != nil {
		t.Fatal(err)
	}
	for number, want := range map[wire.Commit]wire.Commit{101: 100, 499: 100, 500: 70} {
		if skip, _ := loaded.Skips().Find(number); skip.Shared(number) != want {
			t.Errorf("a reader at %d is sent to %d, want %d", number, skip.Shared(number), want)
		}
	}
}

func TestTheUnsureNumbersOfASkipOutlastACheckpoint(t *testing.T) {
	b := New()
	first := vsr.Seal(vsr.Header{Op: 1, Last: 100, Numbers: 1, Kind: vsr.KindBatch, Format: raised(wire.Format4)},
		AppendDisown(make([]byte, vsr.HeaderSize)))
	b.Apply(first, nil)
	const rosterBytes = 25 * vsr.MaxReplicas
	b.Apply(vsr.Seal(vsr.Header{Parent: first.Sum, Op: 2, Last: 1000, Kind: vsr.KindRoster, Format: first.Format},
		le.AppendUint64(make([]byte, vsr.HeaderSize+rosterBytes), 1)), nil)
	loaded, err := Load(bytes.NewReader(checkpointOf(t, b)))
	if err != nil {
		t.Fatal(err)
	}
	for number, want := range map[wire.Commit]wire.Commit{100: 100, 101: 99} {
		if got := loaded.Skips().Shared(number); got != want {
			t.Errorf("a reader at %d is sent to %d, want %d", number, got, want)
		}
	}
}
