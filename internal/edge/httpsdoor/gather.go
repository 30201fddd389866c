package httpsdoor

import (
	"io"
	"sync"

	"corvale.example/harrowgate/internal/base/spare"
)

// gatherBytes holds the TLS records of an ordinary piece of a listing.
const gatherBytes = linesPiece + 8<<10

// A gatherer lies under TLS, which would make a system call for every record.
// Between hold and release, it makes one for every gatherBytes.
type gatherer struct {
	io.ReadWriteCloser

	mu   sync.Mutex // TLS also writes from its reader
	held *[]byte    // nil outside hold and release
	err  error      // of a write whose bytes TLS takes for sent, so that none may follow
}

func (g *gatherer) hold() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = spare.Sized(gatherBytes)
}

func (g *gatherer) Write(p []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.held != nil && len(*g.held)+len(p) > gatherBytes {
		g.flush()
	}
	switch {
	case g.err != nil:
		return 0, g.err
	case g.held == nil || len(p) > gatherBytes:
		return g.ReadWriteCloser.Write(p)
	}
	*g.held = append(*g.held, p...)
	return len(p), nil
}

func (g *gatherer) release() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.flush()
	spare.Return(g.held)
	g.held = nil
	return g.err
}

func (g *gatherer) flush() {
	if len(*g.held) > 0 {
		_, g.err = g.ReadWriteCloser.Write(*g.held)
		*g.held = (*g.held)[:0]
	}
}
