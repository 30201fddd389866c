//go:build !linux

package polled

import (
	"context"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge/hub"
)

const readSize = 1024

// A Poller without epoll has a goroutine for each client.
type Poller[C Client] struct {
	readers sync.WaitGroup
	intakes sync.Pool
}

// polling is a socket's state in the poller.
type polling struct{ turn sync.Mutex }

// NewPoller returns a poller whose readers each have an intake.
func NewPoller[C Client](intake func() Intake[C]) (*Poller[C], error) {
	return &Poller[C]{intakes: sync.Pool{New: func() any { return intake() }}}, nil
}

// Close must follow the end of every client.
func (p *Poller[C]) Close() { p.readers.Wait() }

// Add begins to read a client.
func (p *Poller[C]) Add(c C) {
	p.readers.Go(func() {
		defer c.End()
		s, buffer := c.Socket(), make([]byte, readSize)
		for {
			s.polling.turn.Lock()
			n, err := s.tls.Read(buffer)
			in := p.intakes.Get().(Intake[C])
			in.Arrived(c, time.Now())
			in.Feed(c, buffer[:n])
			in.Flush()
			p.intakes.Put(in)
			if err != nil {
				return
			}
			c.TurnEnded()
		}
	})
}

// Release lets a client whose turn has ended have another.
func (*Poller[C]) Release(c C) { c.Socket().polling.turn.Unlock() }

// Remove has nothing to do.
func (*Poller[C]) Remove(C) {}

// Run has nothing to do.
func (*Poller[C]) Run(context.Context, *hub.Lag) error { return nil }
