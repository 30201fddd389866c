package seal

import (
	"corvale.example/harrowgate/internal/proto/wire"
)

// A ticket is sealed with AES-256-GCM, under the ring's key of that id. The
// cluster's id is authenticated with it.
//
//	| key id 4 | nonce 12 | keys 32 | issued 8 | expires 4 | flags 1: priority 1, format 5 2, follows 4, format 6 8 | name text |
//	| count 1 and followed prefix text..., if flagged | topic text... | an empty text and the precedents, if there are any | tag 16 |
const (
	keyIDSize = 4
	minTicket = keyIDSize + nonceSize + KeysSize + 8 + 4 + 1 + 2 + tagSize
	// MaxTicket bounds a ticket. A gateway whose rights take more gets none.
	MaxTicket = 512
)

// A Holder is what a gateway's certificate says.
type Holder struct {
	Name     string
	Topics   []string
	Follow   []string // only from format 5 on
	Priority bool
	Issued   uint64 // Unix nanoseconds
	Expires  uint32
	// Precedents is set only from format 6 on.
	Precedents wire.Precedents
	// Format5 says that the gateway's handshake chose wire.ALPN5 or a later protocol.
	Format5 bool
	Format6 bool // likewise
	// Stamp is 0 unless the ticket was issued in a rotation of the authority. It is the flags' upper half, which edges of version 0.5.0 ignore.
	Stamp uint8
}

// MaxStamp is the highest Holder.Stamp.
const MaxStamp = 15

// Issue returns a ticket and its end, or nil if the ring has no key for now or
// the ticket would be too large.
func (ring *Ring) Issue(now uint32, h *Holder, keys *Keys, random Random) (ticket []byte, end uint32) {
	k := ring.sealing(now)
	if k == nil {
		return nil, 0
	}
	under := &k.mixed
	if ring.Use == SealBare {
		under = &k.ticketKey
	}
	b, plain := appendNonce(le.AppendUint32(append(make([]byte, 0, 2*minTicket+len(h.Name)), ring.Cluster[:]...), under.id), random)
	b[plain-1] = classByte(h.Priority, b[plain-1])
	b = le.AppendUint32(le.AppendUint64(append(b, keys[:]...), h.Issued), h.Expires)
	b = wire.AppendText(append(b, wire.Flag(h.Priority, 1)|wire.Flag(h.Format5, 2)|wire.Flag(len(h.Follow) > 0, 4)|wire.Flag(h.Format6, 8)|h.Stamp<<4), h.Name)
	if len(h.Follow) > 0 {
		b = append(b, byte(len(h.Follow))) // more would not fit
	}
	for _, prefix := range h.Follow {
		b = wire.AppendText(b, prefix)
	}
	for _, topic := range h.Topics {
		b = wire.AppendText(b, topic)
	}
	if h.Precedents != "" {
		b = wire.AppendText(wire.AppendText(b, ""), string(h.Precedents))
	}
	ticket = encryptTicket(under.aead, b, plain)[len(ring.Cluster):]
	if len(ticket) > MaxTicket {
		return nil, 0
	}
	return ticket, min(k.end(), h.Expires)
}

func (ring *Ring) openTicket(now uint32, ticket []byte, r *Request) error {
	k := ring.opening(now, le.Uint32(ticket))
	if k == nil {
		return ErrDeadTicket
	}
	// The ticket itself stays as it is, since the request's tag covers it.
	r.ticket = append(append(r.ticket[:0], ring.Cluster[:]...), ticket...)
	text, genuine := decrypt(k.aead, r.ticket, len(ring.Cluster)+keyIDSize+nonceSize)
	if !genuine {
		return ErrForged
	}
	c := wire.NewCursor(text)
	copy(r.keys[:], c.Bytes(KeysSize))
	issued, expires, flags := c.U64(), c.U32(), c.U8()
	h, texts := &r.Holder, string(text[len(text)-c.Len():]) // one allocation serves them all
	next := func() string {
		size := len(c.Text())
		return texts[len(texts)-c.Len()-size:][:size]
	}
	*h = Holder{Issued: issued, Expires: expires, Priority: flags&1 != 0, Format5: flags&2 != 0, Format6: flags&8 != 0, Stamp: flags >> 4, Name: next(), Topics: h.Topics[:0], Follow: h.Follow[:0]}
	if flags&4 != 0 {
		for range c.U8() {
			h.Follow = append(h.Follow, next())
		}
	}
	for c.Len() > 0 {
		if topic := next(); topic != "" {
			h.Topics = append(h.Topics, topic)
		} else {
			h.Precedents = wire.Precedents(next())
		}
	}
	switch {
	case c.Short():
		return ErrForged
	case now >= h.Expires:
		return ErrDeadTicket
	}
	return nil
}
