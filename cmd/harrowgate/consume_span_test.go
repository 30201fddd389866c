package main

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestASpanGoesOnPastRecordsThatWereDatedAhead(t *testing.T) {
	s := span{since: time.Unix(10, 0), until: time.Unix(20, 0), fell: []wire.Commit{2}}
	var got []int64
	for i, second := range []int64{11, 90, 9, 12, 20} {
		batch := client.Batch{Records: []client.Record{{Commit: uint64(i + 1), Time: time.Unix(second, 0)}}}
		if done, err := s.cut(&batch, false); err != nil || done != (second == 20) {
			t.Fatalf("at the record of second %d it is done: %v, %v", second, done, err)
		}
		if len(batch.Records) > 0 {
			got = append(got, second)
		}
	}
	if !slices.Equal(got, []int64{11, 12}) {
		t.Errorf("it has the records of seconds %v", got)
	}
}
