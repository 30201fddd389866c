package reading

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/gather"
	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/shrink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// largeFrame is the size from which a scan's memory is used again.
const largeFrame = 512 << 10

// checkEvery is how often a link that is in use checks that its machine is still the replica.
const checkEvery = 100 * time.Millisecond

// A link is a connection to a replica that carries only reads, so that records
// never queue in front of a write's answer.
type link struct {
	relay  *Relay
	id     reads.Link
	cancel context.CancelFunc
	due    chan struct{}

	mu     sync.Mutex // not the relay's, so that a request leaves while the core is still busy
	unsent []byte
}

func (l *link) run(ctx context.Context) {
	r := l.relay
	conn, err := r.dialer.Dial(ctx, l.id.Replica)
	if err == nil {
		socket := conn.NetConn().(*gather.Socket)
		socket.Conn = gather.Direct(socket.Conn)
		context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
		r.hub.Workers.Go(func() { l.write(ctx, conn) })
		err = l.read(conn)
	}
	if ctx.Err() == nil {
		r.hub.Sparse.Warn("reads must go to another replica", "replica", l.id.Replica, "error", err)
		r.core.Down(r.lock(), l.id)
		r.mu.Unlock()
	}
}

func (l *link) write(ctx context.Context, conn *tls.Conn) {
	for frames := []byte(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-l.due:
		}
		l.mu.Lock()
		frames, l.unsent = l.unsent, frames[:0]
		l.mu.Unlock()
		if _, err := conn.Write(frames); err != nil {
			_ = conn.NetConn().Close() // and read reports it
			return
		}
	}
}

func (l *link) read(conn *tls.Conn) error {
	r, in := l.relay, bufio.NewReader(conn)
	id, err := hub.Identify(conn)
	if err != nil {
		return err
	}
	for checked := time.Now(); ; {
		header, err := in.Peek(wire.HeaderSize)
		if err == nil && time.Since(checked) > checkEvery {
			checked, err = time.Now(), r.dialer.CheckCurrent(l.id.Replica, id)
		}
		if err != nil {
			return err
		}
		size, err := wire.FrameSize(header, wire.MaxFrame)
		if err != nil {
			return err
		}
		if !l.id.Feed {
			procs.Hurry() // a reader that is behind asks for more at once
		}
		var frame []byte
		if size >= largeFrame && !l.id.Feed {
			procs.Raise() // such a reader is far behind, and keeps more than one processor busy
			frame = spare.Grow(*r.buffers.Get(), size)[:size]
		} else {
			frame = make([]byte, size)
		}
		if _, err := io.ReadFull(in, frame); err != nil {
			return err
		}
		if frame, err = shrink.Expand(frame); err != nil {
			return err
		}
		err = r.core.Frame(r.lock(), l.id, frame)
		r.mu.Unlock()
		if err != nil {
			return err
		}
	}
}
