package fault

import (
	"context"
	"net"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/base/dial"
)

// Network wraps one replica's connections. Only the dialling end of a peer
// connection knows, below TLS, whom it talks to, so that end cuts both
// directions; a harness tells every replica about every cut.
type Network struct {
	edges path
	caps  bandwidth

	mu       sync.Mutex
	settings Settings
	peers    map[string]*path // by address
}

func (n *Network) apply(s Settings) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.settings = s
	n.caps.total.Store(s.Rate)
	n.caps.stream.Store(s.StreamRate)
	n.edges.out.set(s.MuteEdges)
	n.edges.in.set(s.DeafToEdges)
	for addr, p := range n.peers {
		n.cut(addr, p)
	}
}

func (n *Network) cut(addr string, p *path) {
	p.out.set(slices.Contains(n.settings.CutTo, addr))
	p.in.set(slices.Contains(n.settings.CutFrom, addr))
}

func (n *Network) pathTo(addr string) *path {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.peers == nil {
		n.peers = map[string]*path{}
	}
	if n.peers[addr] == nil {
		n.peers[addr] = new(path)
		n.cut(addr, n.peers[addr])
	}
	return n.peers[addr]
}

// Dial connects to a peer. A handshake needs both directions, so it hangs
// while either is cut.
func (n *Network) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	p := n.pathTo(addr)
	for _, g := range []*gate{&p.out, &p.in} {
		if opening := g.shut(); opening != nil {
			select {
			case <-opening:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	c, err := dial.Context(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return newConn(n.caps.wrap(c), p), nil
}

// WrapLink wraps the listener that edges connect to.
func (n *Network) WrapLink(l net.Listener) net.Listener {
	return listener{l, func(c net.Conn) net.Conn { return newConn(n.caps.wrap(c), &n.edges) }}
}

// WrapPeer wraps the listener that other replicas connect to.
func (n *Network) WrapPeer(l net.Listener) net.Listener { return listener{l, n.caps.wrap} }

type listener struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(c), nil
}
