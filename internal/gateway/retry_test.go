package gateway

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A refusal is reported before the save that removes its write, and the power may fail between the two.
func TestAWriteThatMayHaveBeenReportedLateIsNotRetriedAfterARestart(t *testing.T) {
	saved := State{Attempt: Attempt{Session: 7, Window: 1, Numbered: 1}}
	c, err := New(Config{Window: 1, Random: func() uint64 { return 1 }}, saved, []Write{{Due: time.Minute}})
	if err != nil {
		t.Fatal(err)
	}
	c.queue.at(0).outcome = Outcome{Status: Refused, Reason: wire.RefusedLate}
	if c.retryRefused(time.Second); c.state.Numbered != 1 || c.queue.at(0).outcome.Status != Refused {
		t.Error("it went back in the queue, and could run")
	}
}
