package seal

import (
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The versions of a pass differ only in that the second has Pieces set.
const (
	passVersion       = 1
	passVersionPieces = 2
)

// A Pass is all that a gateway needs in order to send datagrams. It is as secret
// as a private key.
//
//	| version 1 | cluster 16 | lease 4 | issued 8 | renew 4 | end 4 | skew 4 | keys 32 | ticket |
type Pass struct {
	Cluster [16]byte // and Lease, from the greeting of the connection that gave it
	Lease   uint32
	Issued  uint64 // of the certificate that it stands for
	Renew   uint32 // when to ask for the next, by the edges' clock
	End     uint32
	Skew    uint32 // the edges' clock less the gateway's, modulo 2^32
	Pieces  bool   // the cluster takes a wire.Piece
	Keys    Keys
	Ticket  []byte
}

// NewPass takes a Ticket frame that came at the time now of the gateway's clock.
// It is to be renewed at a random time in the third quarter of its life.
func NewPass(now uint32, g *wire.Greeting, t *wire.Ticket, keys *Keys, random Random) (Pass, error) {
	if len(t.Sealed) < minTicket || len(t.Sealed) > MaxTicket || t.End <= t.Time {
		return Pass{}, errors.New("the edge gave no usable ticket")
	}
	var noise [4]byte
	random(noise[:])
	life := t.End - t.Time
	return Pass{
		Cluster: g.Cluster, Lease: g.Lease, Renew: t.Time + life/2 + le.Uint32(noise[:])%(life/4+1), End: t.End,
		Skew: t.Time - now, Pieces: g.Format >= wire.Format3, Keys: *keys, Ticket: slices.Clone(t.Sealed),
	}, nil
}

// MaxFrame returns the size of the largest frame that fits a datagram.
func (p *Pass) MaxFrame() int { return MaxDatagram - requestOverhead - len(p.Ticket) }

// Append appends the pass's encoding.
func (p *Pass) Append(b []byte) []byte {
	version := byte(passVersion)
	if p.Pieces {
		version = passVersionPieces
	}
	b = le.AppendUint64(le.AppendUint32(append(append(b, version), p.Cluster[:]...), p.Lease), p.Issued)
	b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, p.Renew), p.End), p.Skew)
	return append(append(b, p.Keys[:]...), p.Ticket...)
}

// DecodePass reads what Append wrote.
func DecodePass(b []byte) (Pass, error) {
	c := wire.NewCursor(b)
	version := c.U8()
	p := Pass{Cluster: c.ID(), Lease: c.U32(), Issued: c.U64(), Renew: c.U32(), End: c.U32(), Skew: c.U32()}
	copy(p.Keys[:], c.Bytes(KeysSize))
	p.Ticket, p.Pieces = slices.Clone(c.Rest()), version == passVersionPieces
	if version != passVersion && !p.Pieces || len(p.Ticket) < minTicket || len(p.Ticket) > MaxTicket {
		return Pass{}, errors.New("the saved ticket is damaged, or of an unknown version")
	}
	return p, nil
}
