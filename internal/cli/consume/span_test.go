package consume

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

func TestARecordThatWasDatedAheadExcusesNoLossInASpan(t *testing.T) {
	s := span{since: time.Unix(10, 0), until: time.Unix(20, 0), fell: []wire.Commit{3}}
	for stop, want := range map[uint64]bool{2: false, 5: true, 6: false} {
		if s.endsBy(client.Batch{Through: stop}, 5) != want {
			t.Errorf("a read from its end stops at %d, so that it has ended by 5 is %v", stop, want)
		}
	}
	if s.endsBy(client.Batch{Through: 5, Records: []client.Record{{Commit: 3, Time: time.Unix(90, 0)}}}, 5) {
		t.Error("it has ended at a record that was dated ahead")
	}
}
