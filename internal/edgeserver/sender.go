package edgeserver

import (
	"context"
	"runtime"
	"sync"
)

const maxSenders = 16

// A sender encrypts and writes the frames for its share of the streams. It never
// blocks on one (see socket), so its queue holds only what the core produced
// while it was writing.
type sender struct {
	due chan struct{}

	staged parcel // guarded by server.mu

	mu    sync.Mutex
	ready parcel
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

func newSenders() []*sender {
	senders := make([]*sender, min(runtime.GOMAXPROCS(0), maxSenders))
	for i := range senders {
		senders[i] = &sender{due: make(chan struct{}, 1)}
	}
	return senders
}

// stage queues a frame, and reports whether it is the first since handOver.
func (w *sender) stage(to *stream, frame []byte, last bool) (first bool) {
	p := &w.staged
	p.frames = append(p.frames, frame...)
	if n := len(p.items); n > 0 && p.items[n-1].stream == to {
		p.items[n-1].size += len(frame)
		p.items[n-1].last = last
		return false
	}
	p.items = append(p.items, item{stream: to, size: len(frame), last: last})
	return len(p.items) == 1
}

// handOver passes the staged frames to the sender's goroutine.
func (w *sender) handOver() {
	w.mu.Lock()
	w.ready.frames = append(w.ready.frames, w.staged.frames...)
	w.ready.items = append(w.ready.items, w.staged.items...)
	w.mu.Unlock()
	w.staged.reset()
}

func (w *sender) run(ctx context.Context) {
	var p parcel
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.due:
		}
		w.mu.Lock()
		p, w.ready = w.ready, p
		w.mu.Unlock()
		frames := p.frames
		for _, it := range p.items {
			it.stream.write(frames[:it.size], it.last)
			frames = frames[it.size:]
		}
		p.reset()
	}
}
