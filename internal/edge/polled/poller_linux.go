package polled

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/edge/hub"
)

const (
	// clientsPerReader is how many ready clients are worth another goroutine.
	clientsPerReader = 32
	// A busy poller rests until about gatherClients should have input, because
	// waking a thread costs more than several requests do, and so does each batch,
	// here and at the primary. It rests for at most gatherPerClient for each open
	// client, since a few clients would only be waiting for it, and maxGather.
	gatherClients   = 32
	gatherPerClient = 500 * time.Nanosecond
	minGather       = 50 * time.Microsecond
	maxGather       = 2 * time.Millisecond

	eventsPerWait = 1024
	idleWait      = time.Hour
	// readSize is the most that one client is read in one turn.
	readSize = 32 << 10
)

// A Poller reads every client. One goroutine waits for input and, under light
// load, does all the reading too. When many clients are ready it shares them
// with goroutines that last until none is left.
type Poller[C Client] struct {
	sockets    *descriptor.Poller[C]
	readers    chan struct{} // a token for each of those goroutines
	ready      ready[C]
	workspaces sync.Pool
}

// polling is a client's state in the poller.
type polling struct {
	claim  atomic.Int32
	hungUp atomic.Bool
	seen   bool // the polling goroutine's own
}

// The values of polling.claim. Only one goroutine at a time reads a client.
const (
	unclaimed = iota
	claimed
	claimedAndReady // the claimant must have the client reported again
)

// NewPoller returns a poller whose readers each have an intake.
func NewPoller[C Client](intake func() Intake[C]) (*Poller[C], error) {
	sockets, err := descriptor.NewPoller[C](eventsPerWait)
	return &Poller[C]{
		sockets: sockets, readers: make(chan struct{}, procs.Most()-1),
		workspaces: sync.Pool{New: func() any { return &workspace[C]{Intake: intake()} }},
	}, err
}

// Close must follow the end of every client.
func (p *Poller[C]) Close() { p.sockets.Close() }

// Add begins to read a client.
func (p *Poller[C]) Add(c C) {
	err := p.sockets.Watch(c.Socket().raw.Socket, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET, c)
	if err != nil {
		c.End()
	}
}

// Remove must come before the client's socket is closed.
func (p *Poller[C]) Remove(c C) { p.sockets.Forget(c.Socket().raw.Socket) }

// Run reads the clients until ctx ends.
func (p *Poller[C]) Run(ctx context.Context, lag *hub.Lag) error {
	release, err := p.sockets.InterruptWhen(ctx)
	if err != nil {
		return err
	}
	defer release()
	alarm, err := descriptor.NewAlarm()
	if err != nil {
		return err
	}
	defer alarm.Close()
	var readers sync.WaitGroup
	defer readers.Wait()
	began := time.Now() // the latest turn
	turn := make([]C, 0, 2*clientsPerReader)
	for ctx.Err() == nil {
		wait := idleWait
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
		for shares := (p.ready.len() + clientsPerReader - 1) / clientsPerReader; shares > 0 && nowait.Send(p.readers); shares-- {
			share := p.ready.take(make([]C, 0, cap(turn)))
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
		gather := min(sinceLast*gatherClients/time.Duration(len(events)), time.Duration(p.sockets.Len())*gatherPerClient, maxGather)
		if rest := gather - time.Since(began).Abs(); rest >= minGather {
			alarm.Sleep(rest)
		}
	}
	return nil
}

// claim queues the clients that have input and no reader.
func (p *Poller[C]) claim(events []descriptor.Event[C]) {
	p.ready.mu.Lock()
	defer p.ready.mu.Unlock()
	for _, event := range events {
		s := event.Owner.Socket()
		if event.Events&^unix.EPOLLIN != 0 {
			s.raw.wakeWriter()
		}
		if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			s.polling.hungUp.Store(true)
		}
		// The first event counts as input: TLS may have read past the handshake.
		if (event.Events != unix.EPOLLOUT || !s.polling.seen) && s.polling.take() {
			p.ready.add(event.Owner)
		}
		s.polling.seen = true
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

// Release lets a client whose turn has ended have another.
func (p *Poller[C]) Release(c C) {
	if c.Socket().polling.claim.Swap(unclaimed) == claimedAndReady {
		_ = p.sockets.Again(c.Socket().raw.Socket) // fails only once the client has ended
	}
}

// A workspace is the buffers of one reader, so that a client needs none.
type workspace[C Client] struct {
	Intake[C]
	ciphertext [readSize]byte
	plaintext  [2 * readSize]byte
	used       int // of plaintext, by requests in the intake
}

// read gives each claimed client one turn, and releases it.
func (p *Poller[C]) read(clients []C) {
	w := p.workspaces.Get().(*workspace[C])
	defer p.workspaces.Put(w)
	now := time.Now()
	for _, c := range clients {
		if !w.read(c, now) {
			w.Flush()
			c.End()
		}
	}
	w.Flush()
	w.used = 0
	for _, c := range clients {
		c.TurnEnded()
	}
}

// read reports false if the client has ended.
func (w *workspace[C]) read(c C, now time.Time) bool {
	n, err := c.Socket().raw.fill(w.ciphertext[:])
	open := n > 0 || errors.Is(err, errDrained)
	if n > 0 {
		w.Arrived(c, now)
	}
	// The kernel reports neither input left over nor an end behind it again.
	if n == len(w.ciphertext) || n > 0 && c.Socket().polling.hungUp.Load() {
		c.Socket().polling.claim.Store(claimedAndReady)
	}
	for err = nil; err == nil; {
		if len(w.plaintext)-w.used < readSize/2 {
			w.Flush()
			w.used = 0
		}
		n, err = c.Socket().tls.Read(w.plaintext[w.used:])
		w.Feed(c, w.plaintext[w.used:w.used+n])
		w.used += n
	}
	return open && errors.Is(err, errDrained)
}
