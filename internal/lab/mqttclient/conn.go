package mqttclient

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
)

// A Conn is a connection to any MQTT server. One goroutine may read it while another writes.
type Conn struct {
	net.Conn
	Codec
	buffer, unread []byte
}

// Dial connects with TLS, and sends nothing.
func Dial(ctx context.Context, dialer *net.Dialer, address string, config *tls.Config, version mqtt.Version) (*Conn, error) {
	conn, err := (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, "tcp", address)
	return &Conn{Conn: conn, Codec: Codec{Version: version}}, err
}

// Receive returns the next packet, which is valid until the next call.
func (c *Conn) Receive() (Packet, error) {
	for {
		p, rest, whole := c.Next(c.unread)
		if whole {
			c.unread = rest
			return p, nil
		}
		c.buffer = slices.Grow(append(c.buffer[:0], c.unread...), 512)
		n, err := c.Read(c.buffer[len(c.buffer):cap(c.buffer)])
		c.unread = c.buffer[:len(c.buffer)+n]
		if n == 0 && err != nil {
			return Packet{}, err
		}
	}
}

// Ask sends a packet, and requires that the next one accepts it and has this type.
func (c *Conn) Ask(packet []byte, answer mqtt.Type) (Packet, error) {
	if _, err := c.Write(packet); err != nil {
		return Packet{}, err
	}
	p, err := c.Receive()
	if err == nil && (p.Type != answer || p.Failed()) {
		err = fmt.Errorf("the answer has type %d, reasons %#x and properties %q", p.Type, p.Reasons, p.Properties)
	}
	return p, err
}
