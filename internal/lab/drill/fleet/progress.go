package fleet

import (
	"context"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/link"
)

// A progress is how far one listener has read.
type progress struct {
	prefix  string
	through atomic.Uint64
	// current says that its last batch had caught up. An idle listener's last batch may be old, so it can still lack a record.
	current atomic.Bool
}

func leastThrough(all []*progress) uint64 {
	least := uint64(math.MaxUint64)
	for _, p := range all {
		least = min(least, p.through.Load())
	}
	return least
}

// awaitLastRecords reads the records under a stem to the log's end, and waits until each listener has passed the last
// one of its prefix, which is one level below that stem. It prompts no listener, so one that is never woken stays behind.
func awaitLastRecords(ctx context.Context, stem string, next func(context.Context) (client.Batch, error), all []*progress) error {
	last := make(map[string]uint64, len(all))
	for _, p := range all {
		last[p.prefix] = 0
	}
	for caughtUp := false; !caughtUp; {
		batch, err := next(ctx)
		if err != nil {
			return err
		}
		for _, r := range batch.Records {
			prefix := r.Topic[:len(stem)+strings.IndexByte(r.Topic[len(stem):], '/')+1]
			if _, followed := last[prefix]; followed {
				last[prefix] = r.Commit
			}
		}
		caughtUp = batch.CaughtUp
	}
	for _, p := range all {
		for !p.current.Load() || p.through.Load() < last[p.prefix] {
			if err := link.Sleep(ctx, 20*time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}
