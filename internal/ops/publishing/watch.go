package publishing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"corvale.example/harrowgate/client"
)

const (
	// flushPeriod is the longest that a printed outcome waits in a buffer.
	flushPeriod = 50 * time.Millisecond
	// noticePeriod is how long publish makes no progress before it says why.
	noticePeriod = 5 * time.Second
	// refusalGrace is how long publish reads on after a refusal. A short input
	// gets an outcome for every line, and an endless one is not thrown away.
	refusalGrace = time.Second
)

var errRefusals = errors.New("stopped reading, since lines are being refused")

// A watcher looks after a run whose input may stay open for ever.
type watcher struct {
	tally   *tally
	clients []*client.Client
	stderr  io.Writer
	// patience is how long lines may wait with no outcome for any; 0 for ever.
	patience time.Duration

	stopReading, giveUp context.CancelCauseFunc
}

// run flushes the output, says why when the lines stop moving, and ends a run
// that cannot succeed. It returns when ctx ends.
func (w watcher) run(ctx context.Context) {
	var seen uint64
	var refusedAt time.Time
	var toldOfDoubt bool
	moved, noticed := time.Now(), time.Now()
	for ticks := time.Tick(flushPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		p := w.tally.flush()
		var trouble error
		for _, c := range w.clients {
			trouble = cmp.Or(trouble, c.Trouble())
		}
		if p.outcomes != seen || !p.waiting {
			moved = time.Now()
		}
		if p.outcomes != seen || !p.waiting && trouble == nil {
			seen, noticed = p.outcomes, time.Now()
		}
		if p.refused && refusedAt.IsZero() {
			refusedAt = time.Now()
		}
		if p.doubt != nil && !toldOfDoubt {
			toldOfDoubt = true
			fmt.Fprintln(w.stderr, "harrowgate:", p.doubt)
		}
		why := cmp.Or(trouble, errors.New("the cluster has not answered"))
		switch {
		case errors.Is(trouble, client.ErrRejected):
			w.giveUp(trouble) // with an outbox, the client would go on trying
		case w.patience > 0 && time.Since(moved) > w.patience:
			w.giveUp(fmt.Errorf("gave up, with no line acknowledged in %v: %w", w.patience, why))
		case p.unread:
			w.stopReading(errInterrupted)
		case p.refused && time.Since(refusedAt) > refusalGrace:
			w.stopReading(errRefusals)
		}
		if time.Since(noticed) > noticePeriod {
			fmt.Fprintln(w.stderr, "harrowgate: still trying:", why)
			noticed = time.Now()
		}
	}
}
