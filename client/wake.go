package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/gateway/listen"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Wake is how a gateway's [Consumer] learns of a record, once it has caught up.
// In each case it then closes its TLS connection, and reads and commits in sealed datagrams.
type Wake uint8

const (
	// WakeByTCP keeps a silent TCP connection to each of three edges. It is right on any network.
	WakeByTCP Wake = iota
	// WakeByUDP has three edges remember the gateway's address, and takes none of their sockets. It is only for a network that
	// never forgets a flow, which rules out a carrier's NAT. It is off by default for that reason: see journal/waking-listeners.md.
	// Where UDP is blocked, the consumer is woken by TCP instead.
	WakeByUDP
	// WakeByWrites is for a device that sleeps. It holds nothing open, and gets its records after
	// the next write of [ConsumerConfig.Publisher], whose answer says whether any wait.
	WakeByWrites
)

// A LineTransport can also open the plain TCP connections of [WakeByTCP]. A consumer whose
// Transport cannot, or whose Conns are not [KeyExporter]s, stays on TLS.
type LineTransport interface {
	Transport
	// DialLine connects to the edge at addr, without TLS. ctx bounds the dial alone.
	DialLine(ctx context.Context, addr string) (net.Conn, error)
}

// DialLine implements [LineTransport].
func (t *TLSTransport) DialLine(ctx context.Context, addr string) (net.Conn, error) {
	if t.DialContext != nil {
		return t.DialContext(ctx, "tcp", addr)
	}
	addresses, err := resolve(ctx, addr)
	if err != nil {
		return nil, err
	}
	return connectTo(ctx, &narrowDialer, addresses[anyOf(addresses)])
}

// wakeConfig returns how a consumer is to be woken. The Way is 0 if it stays on TLS.
func (cfg *ConsumerConfig) wakeConfig(transport Transport) (config listen.Config, err error) {
	config = listen.Config{Epoch: uint32(time.Now().Unix()), Secret: fillRandom}
	identity := identityOf(transport, cfg.Credential)
	_, hasLines := transport.(LineTransport)
	_, hasDatagrams := transport.(DatagramTransport)
	switch p := cfg.Publisher; {
	case cfg.Wake > WakeByWrites:
		err = fmt.Errorf("there is no Wake %d", cfg.Wake)
	case len(identity.Follow) == 0 && (cfg.Wake != WakeByTCP || p != nil):
		err = errors.New("only a gateway that follows a prefix can be woken by UDP or by its writes")
	case cfg.Wake != WakeByTCP && !hasDatagrams:
		err = errors.New("waking by UDP or by writes needs a transport that carries datagrams")
	case cfg.Wake == WakeByWrites && p == nil:
		err = errors.New("WakeByWrites needs a Publisher")
	case p != nil && (p.saved.owner != identity.Name || p.datagrams.Issued != identity.Issued):
		err = errors.New("the Publisher has another certificate than the consumer")
	case cfg.Wake == WakeByWrites:
		config.Way = listen.ByWrites
	case cfg.Wake == WakeByUDP:
		config.Way, config.HasLines = listen.ByUDP, hasLines
	case hasLines && len(identity.Follow) > 0:
		config.Way = listen.ByTCP
	}
	return config, err
}

// sealedLink is a Consumer's means to send sealed datagrams.
type sealedLink struct {
	lines  [listen.Lines]*line
	socket DatagramConn // nil until it is needed
}

// A line is one dial. What it reports once it is no longer the consumer's is ignored.
type line struct {
	unsent chan []byte
	cancel context.CancelFunc
}

// lineBacklog is far more requests than a line has under way. Any beyond it is lost, and repeated.
const lineBacklog = 32

// performSealed is called with the consumer locked.
func (c *Consumer) performSealed(a *listen.Action) {
	edges := &c.groups[0][0].edges
	switch {
	case a.Line == listen.UDP:
		if c.socket == nil {
			socket, err := edges.transport.(DatagramTransport).OpenDatagrams(edges.addrs[a.Edge], func(d []byte) { c.receiveDatagram(listen.UDP, nil, d) })
			if err != nil {
				return // the edge is then silent, and TLS takes over
			}
			c.socket = socket
		}
		_ = c.socket.SendTo(edges.addrs[a.Edge], a.Send) // likewise
	case a.Close:
		c.lines[a.Line].cancel()
		c.lines[a.Line] = nil
	case a.Dial:
		ctx, cancel := context.WithCancel(context.Background())
		l := &line{make(chan []byte, lineBacklog), cancel}
		c.lines[a.Line] = l
		go c.runLine(ctx, a.Line, l, edges.transport.(LineTransport), edges.addrs[a.Edge])
		fallthrough
	default:
		select {
		case c.lines[a.Line].unsent <- a.Send:
		default:
		}
	}
}

func (c *Consumer) runLine(ctx context.Context, number int, l *line, transport LineTransport, addr string) {
	defer c.event(func() {
		if c.lines[number] == l {
			c.merge.Core(0).LineClosed(c.now(), number)
		}
	})
	defer l.cancel()
	conn, err := transport.DialLine(ctx, addr)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	go func() {
		for {
			select {
			case b := <-l.unsent:
				_, _ = conn.Write(b) // if it fails, so does the read
			case <-ctx.Done():
				return
			}
		}
	}()
	buffer := make([]byte, 0, 2*seal.MaxDatagram)
	for err == nil {
		var datagram, rest []byte
		if datagram, rest, err = seal.SplitLine(buffer); datagram != nil {
			c.receiveDatagram(number, l, datagram)
			buffer = append(buffer[:0], rest...)
		} else if err == nil {
			var n int
			n, err = conn.Read(buffer[len(buffer):cap(buffer)])
			buffer = buffer[:len(buffer)+n]
		}
	}
}

func (c *Consumer) receiveDatagram(number int, l *line, datagram []byte) {
	c.event(func() {
		if core := c.merge.Core(0); number == listen.UDP || c.lines[number] == l {
			if core.ReceiveDatagram(c.now(), number, datagram); !core.Failing() {
				c.groups[0][0].edges.trouble = nil
			}
		}
	})
}

// event tells the core of something, unless the consumer is closed.
func (c *Consumer) event(tell func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		tell()
		c.drive()
		c.changed.broadcast()
	}
}

func (s *sealedLink) closeSealed() {
	for _, l := range s.lines {
		if l != nil {
			l.cancel()
		}
	}
	if socket := s.socket; socket != nil {
		go func() { _ = socket.Close() }() // nothing more is expected of it
	}
	*s = sealedLink{}
}

// follow has a consumer told of the client's answers, or no longer. The client's lock comes before a consumer's.
func (c *Client) follow(consumer *Consumer, follows bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.consumers = slices.DeleteFunc(c.consumers, func(other *Consumer) bool { return other == consumer }); follows {
		c.consumers = append(c.consumers, consumer)
		consumer.event(func() { c.lendTicket(consumer) })
	}
}

func (c *Client) lendTicket(to *Consumer) {
	if sender := c.datagrams.Sender(); sender != nil {
		to.merge.Core(0).Lend(to.now(), sender.Pass())
	}
}

// tellConsumers follows each frame that the client's core has taken from an edge.
func (c *Client) tellConsumers(frame wire.Frame, edge int, byTLS bool) {
	if len(c.consumers) == 0 || frame.Type() != wire.TypeAnswer {
		return
	}
	var m wire.Answer
	if m.Decode(frame.Body()) != nil || m.Newest == 0 && len(m.Replies) == 0 {
		return
	}
	for _, consumer := range c.consumers {
		consumer.event(func() {
			c.lendTicket(consumer)
			consumer.merge.Core(0).Wrote(m.Newest, slices.Index(consumer.groups[0][0].edges.addrs, c.edges.addrs[edge]), byTLS)
		})
	}
}
