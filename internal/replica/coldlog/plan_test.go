package coldlog

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestAWideReadersPagesAreFetchedFurtherAheadThanItsBlocks(t *testing.T) {
	const perVolume = 10 // and for each stripe
	stored, list, h := objects{}, archived.List{}, vsr.Header{Kind: vsr.KindBatch, Numbers: 1, Clock: 1}
	for range 2 * aheadStripes {
		var entries []vsr.Entry
		for ; len(entries) < perVolume; h = entries[len(entries)-1].Header {
			h.Op, h.Last, h.Parent = h.Op+1, h.Last+1, h.Sum
			entries = append(entries, vsr.Seal(h, make([]byte, 4<<10)))
		}
		w, _ := stored.Begin(volume.Span{}, false)
		binder := new(volume.Binder)
		binder.Add(volume.Pack(w, entries, stored, 4<<10))
		putting := stored.Put(w)
		label, binding := binder.Bind(volume.Usual, stored)
		offered, offering := list.Offer(archived.Volume{Label: label, Store: "store"}, 0)
		settled, proving := offered.Settle(label.Head.Name, true, 0)
		if err := errors.Join(putting, binding, offering, proving); err != nil {
			t.Fatal(err)
		}
		list = settled
	}
	c := stored.cache(new(time.Duration))
	c.size = 512 << 10 // so that the blocks of two volumes are read ahead
	// Each stripe takes as long as one request.
	for stripe := range wire.Commit(2 * aheadStripes) {
		log := NewLog(c, list, nil, tail(1000), nil)
		if _, _ = log.Read(log.Locate(stripe*perVolume+1), 1); log.Lacks() && stripe > 4 {
			t.Errorf("the reader of stripe %d waits for the store", stripe)
		}
		log.Plan(&logread.Query{Fetch: wire.Fetch{After: stripe * perVolume}}, perVolume)
		c.Supply(log, func() {})
	}
}
