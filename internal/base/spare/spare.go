// Package spare keeps large buffers for reuse.
//
// A sync.Pool keeps one for each processor, out of the others' reach. When one
// goroutine takes buffers and another returns them it therefore makes dozens,
// and the first touch of new memory costs more than filling it.
package spare

import (
	"slices"
	"sync"
	"time"
)

// life is the longest that a buffer is kept unused.
const life = 2 * time.Second

// Buffers never holds more than were lately in use at once. The zero value is ready.
type Buffers struct {
	mu       sync.Mutex
	idle     []*[]byte
	expiring bool
}

// Grow is slices.Grow with a little to spare, so that the next use, which is of
// about the same size, finds room.
func Grow(buf []byte, n int) []byte {
	if n <= cap(buf)-len(buf) {
		return buf
	}
	return slices.Grow(buf, n+n/16)
}

// Get returns an empty buffer, of any capacity.
func (b *Buffers) Get() *[]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := len(b.idle) - 1
	if last < 0 {
		return new([]byte)
	}
	buf := b.idle[last]
	b.idle[last], b.idle = nil, b.idle[:last]
	*buf = (*buf)[:0]
	return buf
}

// Put takes a buffer to which nothing refers any more.
func (b *Buffers) Put(buf *[]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.idle = append(b.idle, buf)
	if !b.expiring {
		b.expiring = true
		time.AfterFunc(life, b.expire)
	}
}

func (b *Buffers) expire() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.idle, b.expiring = nil, false
}
