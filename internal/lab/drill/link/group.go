package link

import (
	"context"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/wire"
)

// OneGroup returns a consumer's transport on which one of several groups looks like a whole cluster.
func OneGroup(t client.Transport, g wire.Group) client.Transport {
	if !g.Several() {
		return t
	}
	return choosing{t, (&wire.Choose{Index: uint8(g.Index), Count: uint8(g.Count)}).Append(nil)}
}

type choosing struct {
	client.Transport
	choice []byte
}

func (t choosing) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	conn, err := t.Transport.Dial(ctx, addr, r)
	if err != nil {
		return nil, err
	}
	return &chosen{conn, t.choice}, nil
}

// A chosen connection sends its choice before its first frame.
type chosen struct {
	client.Conn
	unsent []byte
}

func (c *chosen) Send(frame []byte) error {
	if choice := c.unsent; choice != nil {
		c.unsent = nil
		if err := c.Conn.Send(choice); err != nil {
			return err
		}
	}
	return c.Conn.Send(frame)
}
