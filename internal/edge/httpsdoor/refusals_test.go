package httpsdoor

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestOnlyAWriteWhoseDeadlineHasPassedIsCalledLate(t *testing.T) {
	for _, reason := range []uint64{wire.RefusedLate, wire.RefusedTimeUnknown, wire.RefusedTooSlow} {
		var r response
		describeReply(&wire.Answer{Replies: []wire.Reply{{Result: wire.Refused, Offset: reason}}}, &r)
		if r.Error == "" || r.Late != (reason == wire.RefusedLate) || r.TimeUnknown != (reason == wire.RefusedTimeUnknown) {
			t.Errorf("reason %d is described as %+v", reason, r)
		}
	}
}
