package edge

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A summary is what the edge's stages need to know of a command.
type summary struct {
	session uint64
	nonce   wire.Nonce // set exactly for a registration
	since   uint64
	first   uint64
	id      uint64 // of a position, read or ping
	denied  uint16
	writes  uint8
	kind    wire.Kind
	quiet   bool
	barrier bool
}

func (s *summary) registers() bool { return s.kind == wire.KindSubmit && s.session == 0 }

// includes reports whether s has every request number that other has.
func (s *summary) includes(other *summary) bool {
	return other.writes == 0 || s.first <= other.first && s.first+uint64(s.writes) >= other.first+uint64(other.writes)
}

func summarize(m *wire.Submit, denied uint16) summary {
	return summary{
		kind: wire.KindSubmit, session: m.Session, nonce: m.Nonce, since: m.Since,
		first: m.First, writes: uint8(len(m.Writes)), denied: denied, //nolint:gosec // At most wire.MaxWindow.
	}
}

// A Request is a client's frame that has been checked. It aliases the frame,
// and may be reused.
type Request struct {
	summary
	frameType wire.Type
	body      []byte
	forbidden bool // a read or position outside the credential's topics
	submit    wire.Submit
}

// Parse checks a frame's shape, its checksums and the sender's rights. That is
// most of a request's cost, so Parse may run at the same time as any other
// call. After an error the host calls Fail.
func (conn *Conn) Parse(frame wire.Frame, r *Request) error {
	r.summary, r.frameType, r.body, r.forbidden = summary{}, frame.Type(), frame.Body(), false
	id := &conn.identity
	switch r.frameType {
	case wire.TypePing:
		var m wire.Ping
		err := m.Decode(r.body)
		r.id = m.Token
		return err
	case wire.TypeSubmit, wire.TypeClose:
		if id.Role != Gateway {
			return forbidden("only a gateway may hold a session and write, and %q has the role %s", id.Name, id.Role)
		}
		if r.frameType == wire.TypeClose {
			return r.parseClose()
		}
		return r.parseSubmit(id)
	case wire.TypeRead, wire.TypeFollow, wire.TypePosition:
		if err := id.mayRead(); err != nil {
			return err
		}
		if r.frameType != wire.TypePosition {
			return r.parseRead(id)
		}
		return r.parsePosition(id)
	default:
		return fmt.Errorf("%w: a client cannot send frame type %d", wire.ErrMalformed, r.frameType)
	}
}

// Quiet reports that the request will get no answer.
func (r *Request) Quiet() bool { return r.quiet }

func (r *Request) parseSubmit(id *Identity) error {
	m := &r.submit
	if err := m.Decode(r.body); err != nil {
		return err
	}
	if err := m.Verify(); err != nil {
		return err
	}
	var denied uint16
	for i := range m.Writes {
		if !id.covers(m.Writes[i].Topic) {
			denied |= 1 << i
		}
	}
	r.summary = summarize(m, denied)
	return nil
}

func (r *Request) parseClose() error {
	var m wire.Close
	err := m.Decode(r.body)
	r.summary = summary{kind: wire.KindClose, session: m.Session, quiet: m.Quiet}
	return err
}

func (r *Request) parseRead(id *Identity) error {
	var m wire.Read
	err := m.Decode(r.body)
	r.id, r.forbidden = m.ID, !id.covers(m.Prefix)
	return err
}

func (r *Request) parsePosition(id *Identity) error {
	var m wire.Position
	err := m.Decode(r.body)
	r.summary = summary{kind: wire.KindPosition, id: m.ID}
	// A deletion names no prefix; the cluster allows it only to the owner.
	r.forbidden = m.Op != wire.PositionDelete && !id.covers(m.Prefix)
	return err
}
