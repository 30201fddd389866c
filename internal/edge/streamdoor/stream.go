package streamdoor

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/polled"
	"corvale.example/harrowgate/internal/edge/reading"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// lingerTime is how long a refused client's bytes are read and ignored.
	// Closing at once would reset the connection and could destroy the reason.
	lingerTime = time.Second
	// maxPause bounds how long a throttled stream goes unread.
	maxPause = time.Second
)

// A stream is a connection that speaks the binary protocol.
type stream struct {
	door     *Door
	identity edge.Identity
	tls      *tls.Conn
	accepted *accept.Socket
	socket   *polled.Socket
	seat     hub.Seat
	outlet   int        // in Door.outlets
	conn     *edge.Conn // nil while it waits, or if the core refused it

	// The reader's own.
	partial    partial
	pause      time.Duration
	backlogged bool // as of backlogAt
	backlogAt  time.Duration

	waiting atomic.Bool // for its greeting
	refused atomic.Bool
	ended   atomic.Bool

	relay   *reading.Relay  // of the group that it reads
	guest   *groups.Guest   // in that group, unless it is the home
	invited []*groups.Guest // by group, until a consumer has chosen one
	reads   *reads.Client   // made at the first read, with the hub locked
	served  atomic.Int32    // useful answers since then, or since the last read
}

// Socket implements polled.Client.
func (st *stream) Socket() *polled.Socket { return st.socket }

// Class implements polled.Client.
func (st *stream) Class() polled.Class {
	switch {
	case st.backlogged || st.partial.missing > 0 && !st.identity.Priority:
		return polled.Backlog
	case st.identity.Priority:
		return polled.Priority
	}
	return polled.Ordinary
}

// TurnEnded leaves the stream unread for as long as the core has asked.
func (st *stream) TurnEnded() {
	pause := min(st.pause, maxPause)
	st.pause = 0
	if pause > 0 {
		time.AfterFunc(pause, func() { st.door.poller.Release(st) })
	} else {
		st.door.poller.Release(st)
	}
}

// fail refuses a stream that sent what err describes.
func (st *stream) fail(err error) {
	h, now := st.seat.Lock()
	h.Core.Fail(now, st.conn, err)
	h.Unlock()
	h.Sparse.Warn("closed a connection for a bad frame", "credential", st.identity.Name, "error", err)
}

// turnAway closes a stream for a reason that is not its client's fault.
func (st *stream) turnAway(reason *wire.Error) {
	h, now := st.seat.Lock()
	defer h.Unlock()
	if st.refused.Load() {
		return
	}
	if st.conn != nil {
		h.Core.ClosedFor(now, st.conn, reason.Text)
	}
	st.Close(reason)
}

// Answer implements edge.Asker.
func (st *stream) Answer(m wire.Message) {
	if a, ok := m.(*wire.FleetAnswer); ok && a.Result == wire.OK && len(a.Data) > 0 {
		st.socket.AllowPage(len(a.Data)) // of a command's recipients
	}
	st.stage(m, false)
}

// Close implements edge.Closer.
func (st *stream) Close(reason *wire.Error) {
	st.refused.Store(true)
	st.accepted.Dismiss()
	st.stage(reason, true)
	st.door.hub.Workers.Go(func() {
		st.door.hub.Sparse.Warn("closed a connection", "credential", st.identity.Name, "reason", reason.Text)
	})
}

// Moved implements edge.Mover.
func (st *stream) Moved(to *edge.Core) { st.seat.Moved(to) }

func (st *stream) stage(m wire.Message, last bool) { st.door.trayOf(st.seat.Hub()).stage(st, m, last) }

// write is called by the stream's outlet.
func (st *stream) write(frames []byte, last bool) {
	_, err := st.tls.Write(frames)
	if errors.Is(err, polled.ErrSlowReader) {
		st.door.hub.Sparse.Warn("closed a connection", "credential", st.identity.Name, "reason", err.Error())
	}
	switch {
	case err != nil:
		st.End()
	case last:
		_ = st.tls.CloseWrite()
		time.AfterFunc(lingerTime, st.End)
	}
}

// End closes the stream. It may be called from any goroutine that does not hold
// the core, and more than once.
func (st *stream) End() {
	if st.ended.Swap(true) {
		return
	}
	h, now := st.seat.Lock()
	st.door.remove(st)
	if st.conn != nil {
		h.Core.Closed(now, st.conn)
	}
	reader, relay, guest := st.reads, st.relay, st.guest
	h.Unlock()
	if reader != nil {
		relay.Close(reader)
	}
	guest.Leave()
	st.door.poller.Remove(st)
	st.partial.drop()
	_ = st.accepted.Close()
}
