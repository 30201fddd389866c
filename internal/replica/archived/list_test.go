package archived

import (
	"bufio"
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/base/flat"
)

func TestThirtyDaysOfVolumesTakeUnder2MBOfState(t *testing.T) {
	const rate, recordBytes, entries = 200_000, 250, 200_000
	const records = MaxVolumeBytes / recordBytes
	v := Volume{Store: "s3://backups/grid?endpoint=https://s3.example"}
	v.Commit, v.Head.Length, v.Sum = 1<<50, 60<<10, math.MaxUint64
	v.Head.Name = "volumes/000001/00000000015/0000000001500000-0000000001300001-000000000000003-000-0123456789abcdef"
	var l List
	for range 30 * 24 * 3600 * rate / records {
		v.Span = volume.Span{First: v.Last + 1, Last: v.Last + entries, After: v.Commit, Commit: v.Commit + records, Bytes: MaxVolumeBytes}
		v.Stamp = volume.Stamp{Clock: uint64(1000 * time.Hour), Commit: v.Commit}
		l = l.with(append(l.volumes, v), l.proved+1)
	}
	var state bytes.Buffer
	e := flat.NewEncoder(&state)
	l.Encode(e)
	if size, err := e.Flush(); err != nil || size >= 2e6 {
		t.Errorf("%d volumes take %d bytes: %v", len(l.volumes), size, err)
	}
	t.Logf("%d volumes take %d bytes", len(l.volumes), state.Len())
	d := flat.NewDecoder(bufio.NewReader(&state))
	if back := Decode(d); d.Err() != nil || !slices.Equal(back.Proved(), l.volumes) {
		t.Errorf("they come back as %d others: %v", len(back.Proved()), d.Err())
	}
}
