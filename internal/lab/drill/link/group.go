package link

import (
	"context"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/wire"
)

// OneGroup returns a consumer's transport on which one of so many groups looks like a whole cluster. After
// a split the consumer ends with client.ErrGroups.
func OneGroup(t client.Transport, index, count int) client.Transport {
	return choosing{t, wire.Choose{Index: uint8(index), Count: uint8(count)}}
}

type choosing struct {
	client.Transport
	choice wire.Choose
}

func (t choosing) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	conn, err := t.Transport.Dial(ctx, addr, unaware{r, t.choice.Count})
	if err != nil {
		return nil, err
	}
	return &chosen{conn, t.choice.Append(nil)}, nil
}

// An unaware receiver is not told of the groups, unless there are more than were chosen from.
type unaware struct {
	client.Receiver
	count uint8
}

func (r unaware) Frame(frame []byte) {
	var told wire.Groups
	if f := wire.Frame(frame); f.Type() != wire.TypeGroups || told.Decode(f.Body()) != nil || told.Count > r.count {
		r.Receiver.Frame(frame)
	}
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
