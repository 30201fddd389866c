package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/renewal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// readBuffer is a connection's first read buffer. It holds the largest Answer,
// and grows only for a consumer's records.
const readBuffer = 512

// readAhead is how much one system call reads, once frames are this large.
const readAhead = 128 << 10

// A TLSTransport gives each connection a TLS stream and one goroutine, which
// reads it. It resumes TLS sessions, across edges too. It serves one
// credential, and must not be copied after its first use.
type TLSTransport struct {
	// Config holds the credential, as from [Credential.TLSConfig].
	Config *tls.Config
	// DialContext opens the underlying connection. The default dials TCP, at each of
	// a name's addresses in turn, with segments that fit a packet of 1,280 bytes.
	DialContext func(ctx context.Context, network, addr string) (net.Conn, error)

	ticket lastTicket
	renews bool // its connections speak renewal.ALPN
}

func (t *TLSTransport) tlsConfig() *tls.Config { return t.Config }

// Dial implements [Transport].
func (t *TLSTransport) Dial(ctx context.Context, addr string, r Receiver) (Conn, error) {
	conn, err := t.open(ctx, addr)
	if err != nil {
		return nil, err
	}
	go func() { r.Closed(conn.read(r)) }()
	return *conn, nil
}

func (t *TLSTransport) open(ctx context.Context, addr string) (*tlsConn, error) {
	if t.DialContext == nil {
		return t.race(ctx, addr)
	}
	raw, err := t.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return t.shake(ctx, raw)
}

// fallbackKey finds in a dial's context whether its hello is to offer wire.Fallback.
type fallbackKey = gateway.FallbackKey

// shake makes the handshake, and closes raw if that fails.
func (t *TLSTransport) shake(ctx context.Context, raw net.Conn) (*tlsConn, error) {
	config := t.Config.Clone()
	config.DynamicRecordSizingDisabled = true // a frame is of use only whole: one record, one write
	config.NextProtos = wire.Protocols()
	if t.renews {
		config.NextProtos = []string{renewal.ALPN}
	}
	s, known := ctx.Value(successionKey{}).(*succession)
	if known && s.credential != nil {
		s.credential.renewer.reread() // or the old certificate would be taken for a copy on another host
	}
	certificate := ownCertificate(config)
	if certificate != nil {
		config.NextProtos = append(config.NextProtos, wire.Device(certificate, time.Now()))
	}
	if known && s.credential != nil && certificate != nil {
		config.NextProtos = append(config.NextProtos, s.credential.holder.Protocol(certificate, time.Now()))
	}
	if fallsBack, _ := ctx.Value(fallbackKey{}).(bool); fallsBack {
		config.NextProtos = append(config.NextProtos, wire.Fallback)
	}
	if config.ClientSessionCache == nil {
		config.ClientSessionCache = ticketOf{&t.ticket, certificate}
	}
	socket := &socket{Conn: raw}
	conn := tlsConn{tls.Client(socket, config), socket}
	if err := conn.stream.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	if known {
		if err := s.admit(&conn); err != nil {
			return nil, err
		}
	}
	return &conn, nil
}

// ownCertificate returns the certificate that config presents, or nil.
func ownCertificate(config *tls.Config) []byte {
	if len(config.Certificates) == 0 {
		return nil
	}
	own := &config.Certificates[0]
	if config.GetClientCertificate != nil { // it may have been renewed
		own, _ = config.GetClientCertificate(new(tls.CertificateRequestInfo))
	}
	if own == nil || len(own.Certificate) == 0 {
		return nil
	}
	return own.Certificate[0]
}

type tlsConn struct {
	stream *tls.Conn
	socket *socket
}

// A socket lies under TLS, which would make a system call for every record.
type socket struct {
	net.Conn
	ahead *bufio.Reader // nil until the connection has brought a large frame

	watcher  arrivalWatcher // or nil
	midFrame bool           // bytes have come since the last whole frame
}

// An arrivalWatcher is a [Receiver] that is also told whenever part of a frame has come.
// It is told from under TLS, since one record of that can take long on a slow link.
type arrivalWatcher interface{ arriving() }

// A frameKeeper is a [Receiver] that also takes a frame together with its memory, which is from largeFrames.
type frameKeeper interface{ keep(frame []byte) }

func (s *socket) Read(b []byte) (int, error) {
	if s.midFrame && s.watcher != nil && (s.ahead == nil || s.ahead.Buffered() == 0) {
		s.watcher.arriving()
	}
	s.midFrame = true
	if s.ahead != nil {
		return s.ahead.Read(b)
	}
	return s.Conn.Read(b)
}

func (c tlsConn) Send(frame []byte) error {
	_, err := c.stream.Write(frame)
	return err
}

// Close skips TLS's closing alert, whose write can block. Frames carry their
// own lengths, so a cut stream cannot be mistaken for a whole one.
func (c tlsConn) Close() error { return c.stream.NetConn().Close() }

func (c tlsConn) read(r Receiver) error {
	c.socket.watcher, _ = r.(arrivalWatcher)
	keeper, _ := r.(frameKeeper)
	buf := make([]byte, 0, readBuffer)
	for {
		n, readErr := c.stream.Read(buf[len(buf):cap(buf)])
		rest := buf[:len(buf)+n]
		for {
			frame, after, err := wire.Split(rest, wire.MaxFrame)
			if err != nil {
				return err
			}
			if frame == nil {
				break
			}
			r.Frame(frame)
			rest, c.socket.midFrame = after, len(after) > 0
		}
		if readErr != nil {
			return readErr
		}
		if size := largeSize(rest); size > 0 && keeper != nil {
			frame, err := c.readLarge(rest, size)
			if err != nil {
				return err
			}
			keeper.keep(frame)
			buf, c.socket.midFrame = buf[:0], false
			continue
		}
		if len(rest) < len(buf)+n {
			rest = append(buf[:0], rest...)
		}
		buf = rest
		if len(buf) == cap(buf) {
			buf = slices.Grow(buf, len(buf))
			if len(buf) >= readAhead {
				c.socket.readAhead()
			}
		}
	}
}

// largeSize returns the size of the frame that has begun, or 0 if that is small or not yet known.
func largeSize(begun []byte) int {
	if len(begun) >= wire.HeaderSize {
		if size, err := wire.FrameSize(begun, wire.MaxFrame); err == nil && size >= largeFrame {
			return size
		}
	}
	return 0
}

// readLarge reads the rest of a frame straight into the memory in which its records are handed out.
func (c tlsConn) readLarge(begun []byte, size int) ([]byte, error) {
	c.socket.readAhead()
	frame := spare.Grow(*largeFrames.Get(), size)[:size]
	_, err := io.ReadFull(c.stream, frame[copy(frame, begun):])
	return frame, err
}

func (s *socket) readAhead() {
	if s.ahead == nil {
		s.ahead = bufio.NewReaderSize(s.Conn, readAhead)
	}
}

// lastTicket is a session cache of one. All edges of a cluster answer to one
// server name and share their ticket key, so the key does not matter.
type lastTicket = atomic.Pointer[tlsSession]

type tlsSession struct {
	state       *tls.ClientSessionState
	certificate []byte // with which it began, and which resuming it would present again
}

// ticketOf is a lastTicket as a connection with one certificate may use it.
type ticketOf struct {
	last        *lastTicket
	certificate []byte
}

func (t ticketOf) Get(string) (*tls.ClientSessionState, bool) {
	if s := t.last.Load(); s != nil && s.state != nil && bytes.Equal(s.certificate, t.certificate) {
		return s.state, true
	}
	return nil, false
}

func (t ticketOf) Put(_ string, state *tls.ClientSessionState) {
	t.last.Store(&tlsSession{state, t.certificate})
}
