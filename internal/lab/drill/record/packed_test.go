package record

import (
	"reflect"
	"testing"
)

func TestPackedListsComeBackWhole(t *testing.T) {
	var exceptions []Exception
	for i, o := range outcomes {
		exceptions = append(exceptions, Exception{From: uint64(300 * i), Count: 200, Outcome: o})
	}
	for _, r := range []*Record{
		{Shard: &Shard{Devices: DeviceList{{ID: 1 << 48, Writes: 9000, Replies: 1<<64 - 1, Marks: 7, LastCommit: 1 << 50, Exceptions: exceptions}, {ID: 3}}}},
		{Observer: &Observer{Stored: StoredList{{ID: 5, Replies: 1 << 63, Marks: []byte{1, 0, 255}}, {ID: 2, Count: 77}}}},
	} {
		file, err := r.Encode()
		if err != nil {
			t.Fatal(err)
		}
		if got, err := Decode(file); err != nil || !reflect.DeepEqual(got, r) {
			t.Errorf("got %+v, %+v (%v)", got.Shard, got.Observer, err)
		}
	}
}
