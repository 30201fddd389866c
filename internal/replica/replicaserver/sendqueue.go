package replicaserver

import (
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/proto/shrink"
)

// The goroutine that ran an event sends that event's messages itself, up to these
// limits, because waking a connection's writer costs more than a small send. That goroutine
// is often a link's reader, and encrypting whole entries for two backups would limit what its edge can send.
const (
	inlineSends = 4
	inlineBytes = recordSize
)

// A sendQueue holds the bytes that wait for one connection, so that no event ever
// waits for the network.
type sendQueue struct {
	conn    *conn
	limit   int
	wake    chan struct{}     // hands the sending to the writer
	sent    func(part []byte) // if set, it is given each part that has been written
	posted  bool              // it is in server.posted; guarded by the node's lock
	shrinks atomic.Bool       // the writer may compress its parts

	mu      sync.Mutex
	parts   [][]byte
	bytes   int  // queued or being written
	sending bool // some goroutine has the duty to empty it

	// That goroutine's own.
	taken      [][]byte
	takenBytes int
	shrinker   shrink.Shrinker
}

func newSendQueue(c *conn, limit int) *sendQueue {
	return &sendQueue{conn: c, limit: limit, wake: make(chan struct{}, 1)}
}

// put queues all the parts, which must not change afterwards, or none of them
// if the queue has reached its limit. They stay there until dispatch.
func (o *sendQueue) put(parts ...[]byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	room := o.bytes < o.limit
	if room {
		o.parts = append(o.parts, parts...)
		o.bytes += totalSize(parts)
	}
	return room
}

// post is put during an event, which dispatches when it ends.
func (s *server) post(o *sendQueue, parts ...[]byte) bool {
	if !o.posted {
		o.posted, s.posted = true, append(s.posted, o)
	}
	return o.put(parts...)
}

// dispatch sees that what the queues hold is sent, and never waits. It overwrites its argument.
func dispatch(queues ...*sendQueue) {
	inline, room := queues[:0], inlineBytes
	for _, o := range queues {
		switch {
		case !o.claim():
		case len(inline) < inlineSends && o.takenBytes <= room:
			inline, room = append(inline, o), room-o.takenBytes
		default:
			signal(o.wake)
		}
	}
	for _, o := range inline {
		sent := o.conn.trySend(o.taken)
		o.forget()
		if !sent || o.next() {
			signal(o.wake)
		}
	}
}

// claim takes what is queued and the duty to send it, unless somebody has that duty.
func (o *sendQueue) claim() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.sending && o.take()
}

// next follows a send. It takes what has been queued since, or else ends the duty.
func (o *sendQueue) next() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.bytes -= o.takenBytes
	return o.take()
}

// take needs o.mu.
func (o *sendQueue) take() bool {
	o.taken, o.parts, o.takenBytes = o.parts, o.taken, o.bytes
	o.sending = o.bytes > 0
	return o.sending
}

// forget lets go of parts that the connection has been given.
func (o *sendQueue) forget() {
	for i := 0; o.sent != nil && i < len(o.taken); i++ {
		o.sent(o.taken[i])
	}
	clear(o.taken)
	o.taken = o.taken[:0]
}

// drain is the writer. It sends what dispatch could not, until a write fails or done closes.
func (o *sendQueue) drain(done <-chan struct{}) error {
	for {
		select {
		case <-done:
			return nil
		case <-o.wake:
		}
		for more := true; more; more = o.next() {
			if err := o.conn.send(o.toWrite()...); err != nil {
				return err
			}
			o.forget()
		}
	}
}

// toWrite returns the parts that have been taken, in the form in which they are sent.
func (o *sendQueue) toWrite() [][]byte {
	if !o.shrinks.Load() {
		return o.taken
	}
	frames := make([][]byte, len(o.taken))
	for i, frame := range o.taken {
		frames[i] = o.shrinker.Shrink(frame)
	}
	return frames
}

func totalSize(parts [][]byte) (size int) {
	for _, p := range parts {
		size += len(p)
	}
	return size
}
