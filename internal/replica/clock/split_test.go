package clock

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAPrimaryThatHearsOfAJumpKeepsItsExpiryClock(t *testing.T) {
	k := New(Config{
		Replicas: 3, Wall: func() time.Time { return time.Unix(1e9, 0) }, Elapsed: func() time.Duration { return time.Hour },
		Log: func() Log { return Log{Leading: true} },
	})
	k.Lead(true, false)
	before := k.Now()
	k.Hear(Count{Clock: before.Clock + wire.ClockJump - 5*time.Millisecond, Skipped: wire.ClockJump})
	if now := k.Now(); now.Skipped != wire.ClockJump || now.Clock-now.Skipped != before.Clock {
		t.Errorf("the count went from %+v to %+v", before, now)
	}
}
