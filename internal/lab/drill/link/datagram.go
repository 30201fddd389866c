package link

import (
	"errors"
	"sync"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/seal"
)

var errNoDatagrams = errors.New("what is attached to the link carries no datagrams")

// port is one datagram socket: a client.DatagramConn to the client. A datagram
// meets the same fates as a frame on a connection.
type port struct {
	link   *Link
	socket client.DatagramConn

	// The rest is guarded by link.mu.
	receive  func([]byte) // nil once the client has closed the port
	underWay int          // requests
}

// OpenDatagrams implements client.DatagramTransport.
func (l *Link) OpenDatagrams(addr string, receive func([]byte)) (client.DatagramConn, error) {
	l.mu.Lock()
	inner, able := l.inner.(client.DatagramTransport)
	l.mu.Unlock()
	if !able {
		return nil, errNoDatagrams
	}
	p := &port{link: l, receive: receive}
	var err error
	if p.socket, err = inner.OpenDatagrams(addr, p.reply); err != nil {
		return nil, err
	}
	return p, nil
}

// ExportKeyingMaterial implements client.KeyExporter. The link keeps the keys, so
// that its watcher sees the frames inside the datagrams.
func (c *conn) ExportKeyingMaterial(label string, context []byte, length int) ([]byte, error) {
	exporter, able := c.socket.(client.KeyExporter)
	if !able {
		return nil, errNoDatagrams
	}
	keys, err := exporter.ExportKeyingMaterial(label, context, length)
	if err == nil {
		c.link.mu.Lock()
		defer c.link.mu.Unlock()
		c.link.tap = seal.NewTap((*seal.Keys)(keys))
	}
	return keys, err
}

var opened = sync.Pool{New: func() any { return new([seal.MaxDatagram]byte) }}

// datagramFate is fate, but a link that is down delivers nothing. The caller holds l.mu.
func (l *Link) datagramFate(dir scenario.Direction, datagram []byte) (delays [2]float64, copies int) {
	if l.tap != nil && (dir == scenario.Reply || !l.shown) {
		buffer := opened.Get().(*[seal.MaxDatagram]byte)
		if frame := l.tap.Open(append(buffer[:0], datagram...)); frame != nil {
			l.watch(frame)
		}
		opened.Put(buffer)
	}
	if l.up != nil && dir == scenario.Request {
		return delays, 0 // it never leaves the device
	}
	l.traffic.Datagrams++
	delays, copies = l.fate(dir, datagram)
	if l.up != nil {
		copies = 0
	}
	return delays, copies
}

// SendTo implements client.DatagramConn.
func (p *port) SendTo(addr string, datagram []byte) error {
	l := p.link
	l.mu.Lock()
	if p.receive == nil {
		l.mu.Unlock()
		return nil
	}
	delays, copies := l.datagramFate(scenario.Request, datagram)
	p.underWay += copies
	l.mu.Unlock()
	l.deliver(delays[:copies], message{data: datagram, to: (*portOut)(p), addr: addr})
	return nil
}

// The destinations of a port's requests and of its replies.
type (
	portOut port
	portIn  port
)

func (p *portOut) arrived(m *message) {
	_ = p.socket.SendTo(m.addr, m.data) // one that the machine cannot send is lost like any other
	p.link.mu.Lock()
	p.underWay--
	last := p.receive == nil && p.underWay == 0
	p.link.mu.Unlock()
	if last {
		_ = p.socket.Close() // nothing more can be done with it
	}
}

func (p *port) reply(datagram []byte) {
	l := p.link
	l.mu.Lock()
	delays, copies := l.datagramFate(scenario.Reply, datagram)
	silences := l.silences
	l.mu.Unlock()
	l.deliver(delays[:copies], message{data: datagram, to: (*portIn)(p), silences: silences})
}

func (p *portIn) arrived(m *message) {
	l := p.link
	l.mu.Lock()
	receive, cut := p.receive, l.silences != m.silences || l.up != nil
	l.mu.Unlock()
	if receive != nil && !cut {
		receive(m.data)
	}
}

// Close implements client.DatagramConn. Requests under way still arrive.
func (p *port) Close() error {
	p.link.mu.Lock()
	idle := p.receive != nil && p.underWay == 0
	p.receive = nil
	p.link.mu.Unlock()
	if idle {
		return p.socket.Close()
	}
	return nil
}
