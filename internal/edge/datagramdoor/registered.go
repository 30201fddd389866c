package datagramdoor

import (
	"context"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// send sends replies, which may have dismissals to keep. The held answers
// are released once those are saved, on a goroutine that spawn starts.
func (c *Commands) send(ctx context.Context, replies *datagrams.Parcel, held datagrams.Held, spawn func(func())) {
	d, first := c.door, c.door.counters()[0]
	if len(held) == 0 {
		first.sendInBatches(replies, d.outflow.add)
		return
	}
	var noting sync.WaitGroup
	first.sendInBatches(replies, func(send func()) {
		noting.Add(1)
		d.outflow.add(func() {
			defer noting.Done()
			send()
		})
	})
	spawn(func() {
		noting.Wait()
		select {
		case <-ctx.Done():
			return
		case <-d.Listeners.Saved():
		case <-time.After(wire.SavedWithin): // listeners repeat their requests after a second
		}
		c.relay.With(func(time.Duration, *reads.Core) { c.readers.Release(held) })
	})
}
