package hub

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/edge"
)

// Ticks are most of what an idle edge does. So a hub that has had no work for dozeAfter ticks only every dozingTick.
const (
	dozeAfter  = 200 * time.Millisecond
	dozingTick = 5 * edge.TickInterval
)

// A Ticker fires every edge.TickInterval while its hub has work. All of a process's tickers fire together, and so share their wake-ups.
type Ticker struct {
	// C delivers one tick. The next needs a call of Next.
	C <-chan time.Time

	timer *procs.Timer
	of    *tickers
}

// tickers are those of one hub.
type tickers struct {
	stirred atomic.Int64 // since started

	mu     sync.Mutex
	dozing []*Ticker // are set for dozingTick
}

// NewTicker returns a ticker that is set.
func (h *Hub) NewTicker() *Ticker {
	timer := procs.NewTimer(steady.UntilNext(edge.TickInterval))
	return &Ticker{C: timer.C, timer: timer, of: &h.tickers}
}

// Next sets the ticker again.
func (t *Ticker) Next() {
	s, period := t.of, edge.TickInterval
	s.mu.Lock()
	defer s.mu.Unlock()
	if started.Elapsed()-time.Duration(s.stirred.Load()) >= dozeAfter {
		if period = dozingTick; !slices.Contains(s.dozing, t) {
			s.dozing = append(s.dozing, t)
		}
	}
	t.timer.Reset(steady.UntilNext(period))
}

// Stop ends the ticks, but for at most one that nobody need take.
func (t *Ticker) Stop() { t.timer.Stop() }

// Stir says that there is work that ticks must look after. It needs no lock, and mostly takes none.
func (h *Hub) Stir() {
	s, now := &h.tickers, started.Elapsed()
	if (now - time.Duration(s.stirred.Load())).Abs() < dozeAfter/2 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stirred.Store(int64(now))
	for _, t := range s.dozing {
		t.timer.Reset(steady.UntilNext(edge.TickInterval))
	}
	s.dozing = nil
}
