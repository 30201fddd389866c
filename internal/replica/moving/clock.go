package moving

import (
	"context"
	"time"
)

// A Clock lets the simulator run a move in its own time.
type Clock interface {
	Now() time.Time
	// Sleep returns an error if the move is to end.
	Sleep(ctx context.Context, d time.Duration) error
}

// SystemClock is the machine's own Clock.
type SystemClock struct{}

// Now implements Clock.
func (SystemClock) Now() time.Time { return time.Now() }

// Sleep implements Clock.
func (SystemClock) Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
