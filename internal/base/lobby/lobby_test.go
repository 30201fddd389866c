package lobby

import (
	"net"
	"testing"
)

type conn struct {
	net.Conn
	host   byte
	closed bool
}

func (c *conn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }
func (c *conn) Close() error         { c.closed = true; return nil }

func TestCrowdDisplacesOnlyItself(t *testing.T) {
	l := withPlaces(4)
	peer := &conn{host: 1}
	l.Enter(peer)
	crowd := make([]conn, 100)
	for i := range crowd {
		crowd[i].host = 2
		l.Enter(&crowd[i])
	}
	if peer.closed {
		t.Error("the crowd displaced another host's connection")
	}
	for i := range crowd {
		if want := i < len(crowd)-3; crowd[i].closed != want {
			t.Errorf("connection %d of the crowd: closed is %v", i, crowd[i].closed)
		}
	}
}

func TestLeavingFreesAPlaceAndEnteringAgainRenewsOne(t *testing.T) {
	l := withPlaces(2)
	var gone, busy, idle, late conn
	l.Enter(&gone)
	l.Leave(&gone)
	for _, c := range []*conn{&busy, &idle, &busy, &late} {
		l.Enter(c)
	}
	if gone.closed || busy.closed || !idle.closed || late.closed {
		t.Errorf("closed: gone %v, busy %v, idle %v, late %v; want only the idle one", gone.closed, busy.closed, idle.closed, late.closed)
	}
}
