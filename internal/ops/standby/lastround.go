package standby

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// A lastRound reads the rest of the backup for a promotion. It may outlast many inquiries,
// since it goes on until the store has been silent for lastLook.
type lastRound struct {
	ctx     context.Context
	abandon context.CancelFunc
	flight  singleflight.Group
	silence atomic.Pointer[time.Timer] // ends the round; nil unless one is under way
}

func (l *lastRound) prolong() {
	if timer := l.silence.Load(); timer != nil {
		timer.Reset(lastLook)
	}
}

func (l *lastRound) underWay() bool { return l.silence.Load() != nil }

// readTheRest begins a last round, unless one is under way, and waits a while for its end.
func (m *mirror) readTheRest(ctx context.Context) error {
	ended := m.last.flight.DoChan("", func() (any, error) {
		soon, cancel := context.WithCancel(m.last.ctx)
		defer cancel()
		m.last.silence.Store(time.AfterFunc(lastLook, cancel))
		defer m.last.silence.Store(nil)
		return nil, m.obeyBy(m.last.ctx, soon, func(soon context.Context) error {
			m.interrupt.Store(&cancel)
			m.round(soon, math.MaxUint64)
			return nil
		})
	})
	select {
	case result := <-ended:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(lastLook + pollPeriod):
		return nil
	}
}
