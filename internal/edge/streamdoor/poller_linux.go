package streamdoor

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge/hub"
)

const (
	// streamsPerReader is how many ready streams are worth another goroutine.
	streamsPerReader = 32
	// A busy poller rests until about gatherStreams should have input, because
	// waking a thread costs more than several requests do, and so does each batch,
	// here and at the primary. It rests for at most gatherPerStream for each open
	// stream, since a few clients would only be waiting for it, and maxGather.
	gatherStreams   = 32
	gatherPerStream = 500 * time.Nanosecond
	minGather       = 50 * time.Microsecond
	maxGather       = 2 * time.Millisecond

	eventsPerWait = 1024
	// stopCheck is how often an idle poller looks whether the edge is stopping.
	stopCheck = 100 * time.Millisecond
	// readSize is the most that one stream is read in one turn.
	readSize = 32 << 10
)

// A poller reads every stream. One goroutine waits for input and, under light
// load, does all the reading too. When many streams are ready it shares them
// with goroutines that last until none is left.
type poller struct {
	sockets *descriptor.Poller[*stream]
	readers chan struct{} // a token for each of those goroutines
	ready   ready
}

// polling is a stream's state in the poller.
type polling struct {
	claim  atomic.Int32
	hungUp atomic.Bool
	seen   bool // the polling goroutine's own
}

// The values of polling.claim. Only one goroutine at a time reads a stream.
const (
	unclaimed = iota
	claimed
	claimedAndReady // the claimant must have the stream reported again
)

func newPoller() (*poller, error) {
	sockets, err := descriptor.NewPoller[*stream](eventsPerWait)
	return &poller{sockets: sockets, readers: make(chan struct{}, runtime.GOMAXPROCS(0)-1)}, err
}

// close must follow the end of every stream.
func (p *poller) close() { p.sockets.Close() }

func (p *poller) add(st *stream) {
	err := p.sockets.Watch(st.socket.raw.Socket, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET, st)
	if err != nil {
		st.end()
	}
}

// remove must come before the stream's socket is closed.
func (p *poller) remove(st *stream) { p.sockets.Forget(st.socket.raw.Socket) }

func (p *poller) run(ctx context.Context, lag *hub.Lag) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	began := time.Now() // the latest turn
	turn := make([]*stream, 0, 2*streamsPerReader)
	for ctx.Err() == nil {
		wait := stopCheck
		if p.ready.len() > 0 {
			wait = 0
		}
		events, err := p.sockets.Wait(wait)
		if err != nil {
			return err
		}
		sinceLast := time.Since(began)
		began = began.Add(sinceLast)
		p.claim(events)

		turn = p.ready.take(turn[:0])
		for shares := (p.ready.len() + streamsPerReader - 1) / streamsPerReader; shares > 0 && nowait.Send(p.readers); shares-- {
			share := p.ready.take(make([]*stream, 0, cap(turn)))
			readers.Go(func() {
				for ; len(share) > 0; share = p.ready.take(share[:0]) {
					p.read(share)
				}
				<-p.readers
			})
		}
		p.read(turn)
		lag.Turn(began, p.ready.len() == 0)

		if len(events) < 2 || p.ready.len() > 0 {
			continue
		}
		gather := min(sinceLast*gatherStreams/time.Duration(len(events)), time.Duration(p.sockets.Len())*gatherPerStream, maxGather)
		if rest := gather - time.Since(began); rest >= minGather {
			// time.Sleep would round up to a millisecond.
			nap := unix.NsecToTimespec(rest.Nanoseconds())
			_ = unix.Nanosleep(&nap, nil)
		}
	}
	return nil
}

// claim queues the streams that have input and no reader.
func (p *poller) claim(events []descriptor.Event[*stream]) {
	p.ready.mu.Lock()
	defer p.ready.mu.Unlock()
	for _, event := range events {
		st := event.Owner
		if event.Events&^unix.EPOLLIN != 0 {
			st.socket.raw.wakeWriter()
		}
		if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			st.polling.hungUp.Store(true)
		}
		// The first event counts as input: TLS may have read past the handshake.
		if (event.Events != unix.EPOLLOUT || !st.polling.seen) && st.polling.take() {
			p.ready.add(st)
		}
		st.polling.seen = true
	}
}

func (s *polling) take() bool {
	for {
		if s.claim.CompareAndSwap(unclaimed, claimed) {
			return true
		}
		if s.claim.CompareAndSwap(claimed, claimedAndReady) || s.claim.Load() == claimedAndReady {
			return false
		}
	}
}

func (p *poller) release(st *stream) {
	if st.polling.claim.Swap(unclaimed) == claimedAndReady {
		_ = p.sockets.Again(st.socket.raw.Socket) // fails only once the stream has ended
	}
}

// A workspace is the buffers of one reader, so that a stream needs none.
type workspace struct {
	intake
	ciphertext [readSize]byte
	plaintext  [2 * readSize]byte
	used       int // of plaintext, by requests in the intake
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// read gives each claimed stream one turn, and releases it.
func (p *poller) read(streams []*stream) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	now := time.Now()
	for _, st := range streams {
		if !w.read(st, now) {
			w.flush()
			st.end()
		}
	}
	w.flush()
	w.used = 0
	for _, st := range streams {
		if pause := st.takePause(); pause > 0 {
			time.AfterFunc(pause, func() { p.release(st) })
		} else {
			p.release(st)
		}
	}
}

// read reports false if the stream has ended.
func (w *workspace) read(st *stream, now time.Time) bool {
	n, err := st.socket.raw.fill(w.ciphertext[:])
	open := n > 0 || errors.Is(err, errDrained)
	if n > 0 {
		w.arrived(st, now)
	}
	// The kernel reports neither input left over nor an end behind it again.
	if n == len(w.ciphertext) || n > 0 && st.polling.hungUp.Load() {
		st.polling.claim.Store(claimedAndReady)
	}
	for err = nil; err == nil; {
		if len(w.plaintext)-w.used < readSize/2 {
			w.flush()
			w.used = 0
		}
		n, err = st.tls.Read(w.plaintext[w.used:])
		w.feed(st, w.plaintext[w.used:w.used+n])
		w.used += n
	}
	return open && errors.Is(err, errDrained)
}
