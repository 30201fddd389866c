package seal

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Tap reads one ticket's datagrams in both directions, for an audit or a
// debugger that has been given its keys.
type Tap struct{ *ciphers }

// NewTap returns a tap for the datagrams that keys seal.
func NewTap(keys *Keys) *Tap { return &Tap{keys.expand()} }

// Frame returns a copy of the frame that a datagram carries, or nil.
func (t *Tap) Frame(datagram []byte) wire.Frame { return t.Open(slices.Clone(datagram)) }

// Open is Frame, but decrypts the datagram in place.
func (t *Tap) Open(datagram []byte) wire.Frame {
	c := wire.NewCursor(datagram)
	aead, head := t.reply, replyHead
	if c.U8() == kindRequest {
		aead, head = t.request, requestHead
		c.Bytes(int(c.U16()) + nonceSize)
	} else {
		c.Bytes(echoSize + nonceSize)
	}
	if c.Short() {
		return nil
	}
	text, genuine := decrypt(aead, datagram, len(datagram)-c.Len())
	if !genuine || len(text) < head {
		return nil
	}
	return wholeFrame(text[head:])
}
