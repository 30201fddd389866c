package replicaserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/congestion"
	"corvale.example/harrowgate/internal/base/gather"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	handshakeTimeout = 2 * time.Second
	// writeTimeout is how long the other end may take no bytes of a write.
	writeTimeout = 10 * time.Second

	recordSize = 16 << 10 // the most that one TLS record holds
)

// A conn is an authenticated connection. It has one reader and one sender.
type conn struct {
	tls    *tls.Conn
	socket *gather.Socket
	peer   pki.Identity
	speaks wire.Format   // the newest format that the peer understands
	plain  *bufio.Writer // gathers small parts into one record
	// revoked is set, under the node's lock, if the certificate is revoked while the connection is open.
	revoked bool

	// Between replicas.
	process uint64       // at the other end, or 0 if it names none
	pulses  atomic.Int64 // received
	segment int          // the most bytes that one of its packets carries
}

// secure runs the handshake on raw; side is tls.Client or tls.Server. It closes
// raw if that fails.
func secure(ctx context.Context, raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	congestion.Unpace(raw)
	c := &conn{socket: &gather.Socket{Conn: raw, Patience: writeTimeout}}
	c.tls = side(c.socket, config)
	err := c.tls.HandshakeContext(ctx)
	if err == nil {
		c.speaks = wire.FormatSpoken(c.tls.ConnectionState().NegotiatedProtocol)
		c.peer, err = pki.PeerIdentity(c.tls.ConnectionState())
	}
	if err == nil && c.speaks < wire.OldestFormat {
		err = fmt.Errorf("%s runs %s, which this version does not work beside: stop every node, and upgrade them all", c.peer.Name, wire.TooOld)
	}
	if err == nil {
		err = c.socket.Gather()
	}
	if err != nil {
		c.close()
		return nil, err
	}
	c.plain = bufio.NewWriterSize(c.tls, recordSize)
	return c, nil
}

func (c *conn) Read(b []byte) (int, error) { return c.tls.Read(b) }

// send writes the parts, after any that trySend left, with as few system calls
// as their size allows.
func (c *conn) send(parts ...[]byte) error {
	for _, part := range parts {
		for piece := range slices.Chunk(part, gather.Size/4) {
			if err := c.socket.Flush(gather.Size); err != nil {
				return err
			}
			if _, err := c.plain.Write(piece); err != nil {
				return err
			}
		}
	}
	if err := c.plain.Flush(); err != nil {
		return err
	}
	return c.socket.Flush(1)
}

// trySend takes up to gather.Size bytes, and never waits. If it returns false,
// send must follow, to finish its work or say why it cannot.
func (c *conn) trySend(parts [][]byte) bool {
	for _, part := range parts {
		_, _ = c.plain.Write(part) // Flush repeats the error
	}
	return c.plain.Flush() == nil && c.socket.TryFlush()
}

// close closes the socket itself, since TLS's goodbye could wait for a stalled peer.
func (c *conn) close() { _ = c.socket.Close() }

// duplex writes out to c while read runs, and returns the first failure of either.
func duplex(out *sendQueue, read func() error) error {
	c := out.conn
	done, written := make(chan struct{}), make(chan error, 1)
	go func() {
		written <- out.drain(done)
		c.close()
	}()
	err := read()
	select {
	case err = <-written:
	default:
		close(done)
		c.close()
		<-written
	}
	return err
}
