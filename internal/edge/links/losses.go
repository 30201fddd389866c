package links

import (
	"net"
	"sync"

	"corvale.example/harrowgate/internal/base/congestion"
	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge/ration"
)

// Losses follows the segments that the links to other machines deliver and repeat. It is safe for concurrent use.
type Losses struct {
	mu    sync.Mutex
	conns map[*net.TCPConn]*followed
}

type followed struct {
	host                string
	delivered, repeated uint32 // at the last look
	probe               chan<- struct{}
}

func leavesMachine(c net.Conn) bool {
	if _, ok := c.(*net.TCPConn); !ok {
		return false
	}
	own, host := c.LocalAddr().(*net.TCPAddr).IP, c.RemoteAddr().(*net.TCPAddr).IP
	return !host.Equal(own) && !host.IsLoopback()
}

// follow takes a link's connection until forget is called. The link must send something small whenever probe has a value.
func (l *Losses) follow(c net.Conn, probe chan<- struct{}) (forget func()) {
	if !leavesMachine(c) {
		return func() {}
	}
	tcp := c.(*net.TCPConn)
	host := tcp.RemoteAddr().(*net.TCPAddr).IP
	f := &followed{host: host.String(), probe: probe}
	f.delivered, f.repeated = congestion.Segments(tcp)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns == nil {
		l.conns = map[*net.TCPConn]*followed{}
	}
	l.conns[tcp] = f
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.conns, tcp)
	}
}

// Segments returns, for each host, those that have been delivered and repeated since the last call.
func (l *Losses) Segments() map[string]ration.Packets {
	l.mu.Lock()
	defer l.mu.Unlock()
	hosts := map[string]ration.Packets{}
	for c, f := range l.conns {
		delivered, repeated := congestion.Segments(c)
		if delivered == 0 { // it has just been closed
			continue
		}
		p := hosts[f.host]
		hosts[f.host] = ration.Packets{Passed: p.Passed + uint64(delivered-f.delivered), Lost: p.Lost + uint64(repeated-f.repeated)}
		f.delivered, f.repeated = delivered, repeated
	}
	return hosts
}

// Probe has one link to each host send something.
func (l *Losses) Probe() {
	l.mu.Lock()
	defer l.mu.Unlock()
	probed := map[string]bool{}
	for _, f := range l.conns {
		if !probed[f.host] {
			probed[f.host] = true
			nowait.Send(f.probe)
		}
	}
}
