package streamdoor

import (
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// OutletCount is how many outlets the gateways share.
	OutletCount = 16
	// bulkOutlet is the consumers'. A write there may wait while records are
	// encrypted for the same stream, so it gets a goroutine of its own.
	bulkOutlet = OutletCount
	// writesPerWriter is how many writes are worth another goroutine.
	writesPerWriter = 24
	// inlineWrites is how many are not worth even one.
	inlineWrites = 4
)

// An outlet keeps the frames of its share of the streams in order. It has no
// goroutine: whoever made the core produce frames writes them, after letting go
// of the core. That never blocks (see polled.Socket), so an outlet holds only what
// came while it was being written.
type outlet struct {
	mu      sync.Mutex
	ready   parcel
	spare   parcel
	writing bool
}

// A parcel is frames for several streams, back to back.
type parcel struct {
	frames []byte
	items  []item
}

// An item is one write: consecutive frames for the same stream.
type item struct {
	stream *stream
	size   int
	last   bool // end the stream after it
}

func (p *parcel) reset() {
	clear(p.items)
	p.frames, p.items = p.frames[:0], p.items[:0]
}

// stage queues a frame, and reports whether it is the first.
func (p *parcel) stage(to *stream, m wire.Message, last bool) (first bool) {
	start := len(p.frames)
	p.frames = m.Append(p.frames)
	size := len(p.frames) - start
	if n := len(p.items); n > 0 && p.items[n-1].stream == to {
		p.items[n-1].size += size
		p.items[n-1].last = last
		return false
	}
	p.items = append(p.items, item{stream: to, size: size, last: last})
	return len(p.items) == 1
}

// A tray holds the frames that one group's core has given a door's streams since its hub was locked.
// A stream keeps its outlet when a split moves it, so its frames stay in order.
type tray struct {
	door    *Door
	hub     *hub.Hub
	parcels [OutletCount + 1]parcel // by outlet
	filled  []int                   // the outlets whose parcels have frames
}

// trayOf is called with that hub locked.
func (d *Door) trayOf(h *hub.Hub) *tray {
	t := &d.trays[h.Core.Group().Index]
	if *t == nil {
		*t = &tray{door: d, hub: h}
	}
	return *t
}

func (t *tray) stage(to *stream, m wire.Message, last bool) {
	if t.parcels[to.outlet].stage(to, m, last) {
		t.filled = append(t.filled, to.outlet)
		if len(t.filled) == 1 {
			t.hub.Flush(t)
		}
	}
}

// HandOver implements hub.Outlet.
func (t *tray) HandOver() (send func()) {
	frames := &delivery{writers: &t.hub.Workers}
	for _, i := range t.filled {
		o := &t.door.outlets[i]
		frames.add(o, o.handOver(&t.parcels[i]), i == bulkOutlet)
	}
	t.filled = t.filled[:0]
	return frames.run
}

// handOver makes a parcel's frames ready, and empties it. Unless someone is writing already, it
// returns how many writes they need, and the caller must see to write.
func (o *outlet) handOver(staged *parcel) (writes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ready.frames = append(o.ready.frames, staged.frames...)
	o.ready.items = append(o.ready.items, staged.items...)
	staged.reset()
	if o.writing {
		return 0
	}
	o.writing = true
	return len(o.ready.items)
}

// write returns when nothing is ready.
func (o *outlet) write() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.ready.items) > 0 {
		p := o.ready
		o.ready = o.spare
		o.mu.Unlock()
		frames := p.frames
		for _, it := range p.items {
			it.stream.write(frames[:it.size], it.last)
			frames = frames[it.size:]
		}
		p.reset()
		o.mu.Lock()
		o.spare = p
	}
	o.writing = false
}

// A delivery is the outlets that one holder of the core must write.
type delivery struct {
	outlets [OutletCount]*outlet
	count   int
	total   int // writes
	bulk    *outlet
	writers *sync.WaitGroup
}

func (d *delivery) add(o *outlet, writes int, bulk bool) {
	switch {
	case writes == 0:
	case bulk:
		d.bulk = o
	default:
		d.outlets[d.count] = o
		d.total += writes
		d.count++
	}
}

// run writes a few frames itself. More are shared among new goroutines, so that
// the caller, which is mostly a link's reader, can go on.
func (d *delivery) run() {
	if d.bulk != nil {
		d.writers.Go(d.bulk.write)
	}
	if d.total <= inlineWrites {
		writeOutlets(d.outlets[:d.count])
		return
	}
	outlets := slices.Clone(d.outlets[:d.count])
	for share := range slices.Chunk(outlets, min(d.count, 1+d.count*writesPerWriter/d.total)) {
		d.writers.Go(func() { writeOutlets(share) })
	}
}

func writeOutlets(outlets []*outlet) {
	for _, o := range outlets {
		o.write()
	}
}
