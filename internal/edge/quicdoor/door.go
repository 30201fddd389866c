// Package quicdoor is a trial of QUIC as a gateway's transport, to be measured
// beside TLS and sealed datagrams. Each connection has one stream of frames.
package quicdoor

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/quic-go/quic-go"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Trial is the environment variable that chooses a drill's transport, "quic" or
// "tls". An edge opens this door if it is "quic".
const Trial = "HARROWGATE_TRIAL"

var settings = &quic.Config{
	MaxIdleTimeout: 30 * time.Minute, HandshakeIdleTimeout: 25 * time.Second, DisablePathMTUDiscovery: true,
	MaxIncomingStreams: 1, MaxIncomingUniStreams: -1,
}

// address is two ports above an edge's binary listener.
func address(binary string) (*net.UDPAddr, error) {
	at, err := net.ResolveUDPAddr("udp", binary)
	if err == nil {
		at.Port += 2
	}
	return at, err
}

// Serve serves gateways until ctx ends.
func Serve(ctx context.Context, h *hub.Hub, binary string, config *tls.Config) error {
	at, err := address(binary)
	if err != nil {
		return err
	}
	l, err := quic.ListenAddr(at.String(), config, settings)
	if err != nil {
		return err
	}
	defer l.Close()
	for conn, err := l.Accept(ctx); err == nil; conn, err = l.Accept(ctx) {
		go (&peer{hub: h, conn: conn, due: make(chan struct{}, 1)}).serve()
	}
	return nil
}

type peer struct {
	hub    *hub.Hub
	conn   *quic.Conn
	frames []byte // guarded by the hub
	due    chan struct{}
}

func (p *peer) Answer(m wire.Message) {
	p.frames = m.Append(p.frames)
	nowait.Send(p.due)
}

func (p *peer) Close(*wire.Error) { go p.hangUp() }

func (p *peer) hangUp() { _ = p.conn.CloseWithError(0, "") }

func (p *peer) serve() {
	defer p.hangUp()
	id, err := pki.PeerIdentity(p.conn.ConnectionState().TLS)
	if err != nil || id.Role != pki.RoleGateway {
		return
	}
	stream, err := p.conn.OpenStream()
	if err != nil {
		return
	}
	identity := edge.Identity{Name: id.Name, Role: edge.Gateway, Topics: id.Topics, Priority: id.Priority, Issued: id.Issued, Speaks: wire.Format2}
	h := p.hub
	conn, refusal := h.Core.Open(h.Lock(), identity, edge.StreamTerms, p)
	if refusal == nil {
		p.Answer(h.Core.Greeting(conn))
	}
	if h.Unlock(); refusal != nil {
		return
	}
	go p.write(stream)
	var request edge.Request
	for frame := wire.Frame(nil); ; h.Unlock() {
		if frame, err = wire.ReadFrame(stream, frame, wire.MaxClientFrame); err == nil {
			err = request.Parse(&identity, frame)
		}
		if err != nil {
			h.Core.Closed(h.Lock(), conn)
			h.Unlock()
			return
		}
		h.Core.Receive(h.Lock(), conn, &request, p)
	}
}

func (p *peer) write(stream *quic.Stream) {
	for frames := []byte(nil); ; {
		select {
		case <-p.conn.Context().Done():
			return
		case <-p.due:
		}
		p.hub.Lock()
		frames, p.frames = p.frames, frames[:0]
		p.hub.Unlock()
		if _, err := stream.Write(frames); err != nil {
			return
		}
	}
}

// A Transport is the gateway's side. Each connection has a socket of its own.
type Transport struct{ config *tls.Config }

// NewTransport returns a transport that resumes its TLS sessions.
func NewTransport(credential *tls.Config) *Transport {
	config := credential.Clone()
	config.NextProtos, config.ClientSessionCache = []string{wire.ALPN}, tls.NewLRUClientSessionCache(1)
	return &Transport{config}
}

// Dial implements client.Transport.
func (t *Transport) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	at, err := address(addr)
	if err != nil {
		return nil, err
	}
	conn, err := quic.DialAddr(ctx, at.String(), t.config, settings)
	if err != nil {
		return nil, err
	}
	stream, err := conn.AcceptStream(ctx)
	if err != nil {
		_ = conn.CloseWithError(0, "")
		return nil, err
	}
	go func() {
		frame, err := wire.ReadFrame(stream, nil, wire.MaxFrame)
		for ; err == nil; frame, err = wire.ReadFrame(stream, frame, wire.MaxFrame) {
			r.Frame(frame)
		}
		r.Closed(err)
	}()
	return sender{conn, stream}, nil
}

type sender struct {
	conn   *quic.Conn
	stream *quic.Stream
}

func (s sender) Send(frame []byte) error {
	_, err := s.stream.Write(frame)
	return err
}

func (s sender) Close() error { return s.conn.CloseWithError(0, "") }
