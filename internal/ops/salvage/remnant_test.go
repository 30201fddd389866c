package salvage

import (
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestEntriesBelowAHoleCountOnlyIfTheyBelongToTheLog(t *testing.T) {
	source, _, err := store.Open(vfs.NewMem(1), store.Identity{}, store.Options{SegmentSize: 4096})
	if err != nil {
		t.Fatal(err)
	}
	// Ten entries of view 3, each with a million numbers, and each made when the third before it was committed.
	const step = 1_000_000
	for head := (vsr.Header{View: 3}); head.Op < 10; {
		head.Commit = max(head.Op, 2) - 2
		e := following(head, 0, step, make([]byte, vsr.HeaderSize))
		if err := source.Append([]vsr.Entry{e}); err != nil {
			t.Fatal(err)
		}
		head = e.Header
	}
	for name, test := range map[string]struct {
		above bound
		skips wire.Skips
		want  vsr.Op
	}{
		"the same view goes on":          {bound{3, 20 * step}, nil, 10},
		"a later view may have cut them": {bound{4, 20 * step}, nil, 7},
		"the log skipped their numbers":  {bound{3, 200 * step}, wire.Skips{{From: 6 * step, To: 100 * step}}, 3},
		"their numbers are too high":     {bound{3, 2 * step}, nil, 0},
	} {
		if top, err := proved(source, piece{from: 1, to: 10}, test.above, test.skips); err != nil || top.Op != test.want {
			t.Errorf("where %s, they count through op %d, want %d: %v", name, top.Op, test.want, err)
		}
	}
}
