//go:build !linux

package streamdoor

import (
	"context"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge/hub"
)

// Without epoll, each stream has a goroutine that reads it.
type (
	poller  struct{ readers sync.WaitGroup }
	polling struct{}
)

const readSize = 1024

var intakes = sync.Pool{New: func() any { return new(intake) }}

func newPoller() (*poller, error) { return new(poller), nil }

func (p *poller) close() { p.readers.Wait() }

func (p *poller) add(st *stream) {
	p.readers.Go(func() {
		defer st.end()
		buffer := make([]byte, readSize)
		for {
			n, err := st.tls.Read(buffer)
			in := intakes.Get().(*intake)
			in.arrived(st, time.Now())
			in.feed(st, buffer[:n])
			in.flush()
			intakes.Put(in)
			if err != nil {
				return
			}
			time.Sleep(st.takePause())
		}
	})
}

func (*poller) remove(*stream) {}

func (*poller) run(context.Context, *hub.Lag) error { return nil }
