// Package lines serves the TCP connections that carry sealed datagrams without TLS: see seal.LineMark.
// An edge holds one for each gateway that it may have to wake, so on Linux an idle one has no goroutine and no buffer.
package lines

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/proto/seal"
)

const (
	sweepEvery = 30 * time.Second
	// A line is closed after so many sweeps in silence, which is longer than a gateway waits between its checks.
	silentSweeps = int32(30 * time.Minute / sweepEvery)
	// One that has brought no genuine, fresh datagram is closed after so many, whatever else it brings.
	unprovedSweeps = 2
	readSize       = 8 << 10
)

// A Server takes a datagram, and may change it. If that is genuine and no replay, it returns the sender's name.
type Server func(from *Line, datagram []byte) (credential string)

// Lines are all of an edge's lines.
type Lines struct {
	serve    Server
	poller   poller
	admitted atomic.Uint32

	mu  sync.Mutex
	all map[*Line]struct{} // nil once Run has ended
}

// A Line is one connection.
type Line struct {
	lines    *Lines
	accepted *accept.Socket
	socket   socket
	partial  []byte // of the next datagram
	sweeps   atomic.Int32
	proved   atomic.Bool
	ended    atomic.Bool
	serial   uint16
}

// New returns lines that give their datagrams to serve. The caller calls Run.
func New(serve Server) (*Lines, error) {
	ls := &Lines{serve: serve, all: map[*Line]struct{}{}}
	return ls, ls.poller.start()
}

// Run closes silent lines, and all of them when ctx ends.
func (ls *Lines) Run(ctx context.Context) {
	defer ls.poller.stop()
	for ended := false; !ended; {
		select {
		case <-ctx.Done():
			ended = true
		case <-time.After(sweepEvery):
		}
		ls.mu.Lock()
		all := slices.Collect(maps.Keys(ls.all))
		if ended {
			ls.all = nil
		}
		ls.mu.Unlock()
		for _, l := range all {
			if sweeps := l.sweeps.Add(1); ended || sweeps > silentSweeps || sweeps >= unprovedSweeps && !l.proved.Load() {
				l.end()
			}
		}
	}
}

// Len returns how many lines are open.
func (ls *Lines) Len() int {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return len(ls.all)
}

// Admit is an accept.Acceptor's Line.
func (ls *Lines) Admit(accepted *accept.Socket, received []byte) {
	_ = accepted.SetKeepAlive(false) // its probes would cost the gateway's SIM more than all else; if this fails, they only do that
	socket, err := takeSocket(accepted.TCPConn)
	if err != nil {
		_ = accepted.Close()
		return
	}
	l := &Line{lines: ls, accepted: accepted, socket: socket, serial: uint16(ls.admitted.Add(1))}
	accepted.Keep(socket, l.end)
	ls.mu.Lock()
	open := ls.all != nil
	if open {
		ls.all[l] = struct{}{}
	}
	ls.mu.Unlock()
	if !open || !l.take(received) || ls.poller.add(l) != nil {
		l.end()
	}
}

// take serves the next bytes of a line, and reports whether it may go on.
func (l *Line) take(data []byte) bool {
	if l.partial != nil {
		data, l.partial = append(l.partial, data...), nil
	}
	for checked := false; len(data) > 0; {
		datagram, rest, err := seal.SplitLine(data)
		switch {
		case err != nil:
			return false
		case datagram == nil:
			l.partial = slices.Clone(rest)
			return true
		case len(datagram) > 0:
			if name := l.lines.serve(l, datagram); name != "" && !l.proved.Swap(true) {
				l.accepted.Charge(name, l.end)
				l.accepted.Listens()
			}
		case !checked:
			checked = true
			l.Send(nil)
		}
		if data = rest; l.proved.Load() {
			l.sweeps.Store(0)
		}
	}
	return true
}

// Send never blocks. It ends a line whose gateway has left the kernel's buffer full.
func (l *Line) Send(datagram []byte) {
	b := seal.AppendToLine(nil, datagram)
	if n, _ := l.socket.Send(b); n < len(b) {
		l.end()
	}
}

// Ended reports whether the line has been closed, at either end.
func (l *Line) Ended() bool { return l.ended.Load() }

// end may be repeated.
func (l *Line) end() {
	l.ended.Store(true)
	l.lines.mu.Lock()
	delete(l.lines.all, l)
	l.lines.mu.Unlock()
	l.lines.poller.remove(l)
	_ = l.accepted.Close()
}
