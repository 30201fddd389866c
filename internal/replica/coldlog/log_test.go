package coldlog

import (
	"errors"
	"testing"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A tail is a disk whose entries each have their op as their commit number, from one on.
type tail vsr.Op

func (d tail) Locate(number wire.Commit) vsr.Op { return max(vsr.Op(d), vsr.Op(number)) }

func (d tail) Read(from vsr.Op, _ int) ([]vsr.Entry, error) {
	if from < vsr.Op(d) {
		return nil, vsr.ErrMissing
	}
	return []vsr.Entry{{Header: vsr.Header{Op: from}}}, nil
}

// Otherwise an idle listener, which goes on from the local floor, would wait for the store.
func TestWhatTheLastVolumeHasAboveTheLocalFloorIsReadFromTheDisk(t *testing.T) {
	var v archived.Volume
	v.Span, v.Head.Name = volume.Span{First: 1, Last: 10, Commit: 10, Stamp: volume.Stamp{Clock: 1, Commit: 8}}, "head"
	list, offering := archived.List{}.Offer(v, 0)
	list, proving := list.Settle("head", true, 0)
	if err := errors.Join(offering, proving); err != nil {
		t.Fatal(err)
	}
	log := NewLog(NewCache(CacheBytes, nil, nil), list, nil, tail(8), nil)
	for number := list.Local() + 1; number <= 11; number++ {
		if entries, err := log.Read(log.Locate(number), 1); err != nil || entries[0].Op != vsr.Op(number) || log.Lacks() {
			t.Errorf("number %d needs the store: %v", number, err)
		}
	}
	if _, err := log.Read(7, 1); !errors.Is(err, ErrPending) || !log.Lacks() {
		t.Errorf("an entry that only the store has gives %v", err)
	}
}
