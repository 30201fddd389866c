package consumer

import (
	"errors"
	"testing"
	"time"
)

func TestOneSilenceIsNotTakenForASlowLink(t *testing.T) {
	c := New(Config{Edges: 2, KeepAlive: time.Second, Random: func() uint64 { return 0 }})
	c.Start()
	var now time.Duration
	for i, want := range []time.Duration{5 * time.Second, 5 * time.Second, 10 * time.Second, 20 * time.Second} {
		effects, due := c.Poll(now)
		if !effects[0].Dial || due-now != want {
			t.Fatalf("after %d silences it dials: %v, and waits %v; want %v", i, effects[0].Dial, due-now, want)
		}
		effects, now = c.Poll(due)
		if !errors.Is(effects[0].HangUp, ErrSilent) {
			t.Fatalf("silence %d ended with %v", i+1, effects[0].HangUp)
		}
	}
}
