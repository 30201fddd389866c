// Package seal is the format and cryptography of datagrams, without I/O.
//
// A mutual TLS handshake gives a gateway two keys, and a ticket that holds those
// keys and its certificate's identity. Only edges can open the ticket, with a
// [Ring] of keys that they share. A request is then one datagram, the ticket and
// a sealed frame, which any edge can answer. docs/reference/datagrams.md specifies it.
//
// Times are Unix seconds. Randomness is an input, and must be unpredictable
// everywhere but in a simulation.
package seal

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxDatagram bounds a datagram, so that no path has to fragment it.
const MaxDatagram = 1200

// The first byte of a datagram. Another version of the format would use others.
//
//	request: | 0xd1 | ticket length 2 | ticket | id 12 | time 4 | edge 2 | frame | tag 16 |
//	reply:   | 0xd2 | echo 8 | nonce 12 | time 4 | edge 2 | count 1 | frame or nothing | tag 16 |
//	hint:    | 0xd3 | echo 8 |
//
// The id is the request's nonce, and the echo is its first 8 bytes. AES-128-GCM
// encrypts what follows a nonce, and authenticates what precedes it too.
const (
	kindRequest = 0xd1
	kindReply   = 0xd2
	kindHint    = 0xd3
)

const (
	nonceSize = 12
	tagSize   = 16
	echoSize  = 8

	// What is encrypted before the frame.
	requestHead = 4 + 2
	replyHead   = 4 + 2 + 1

	requestOverhead = 1 + 2 + nonceSize + requestHead + tagSize // beside the ticket and the frame
	// ReplyOverhead is the size of a reply beside its frame.
	ReplyOverhead = 1 + echoSize + nonceSize + replyHead + tagSize
	hintSize      = 1 + echoSize
	// MaxReplies bounds the replies to one request.
	MaxReplies = 8
)

// Why a request is not taken.
var (
	// ErrForged is for anything that was not sealed by the holder of a ticket.
	ErrForged = errors.New("the datagram is malformed, damaged or forged")
	// ErrDeadTicket is for a ticket that has ended, or whose key the edge lacks.
	ErrDeadTicket = errors.New("the ticket has ended, or its key is unknown")
)

var le = binary.LittleEndian

// Random fills b with random bytes.
type Random func(b []byte)

// ExporterLabel is the label under which TLS exports Keys, with an empty context.
const ExporterLabel = "EXPORTER-harrowgate-datagram-1"

// KeysSize is the size of Keys.
const KeysSize = 32

// Keys are the key of a ticket's requests, and then that of its replies.
type Keys [KeysSize]byte

// appendNonce appends a random nonce, and returns where the plain text begins.
func appendNonce(b []byte, random Random) (_ []byte, plain int) {
	b = append(b, make([]byte, nonceSize)...)
	random(b[len(b)-nonceSize:])
	return b, len(b)
}

// encrypt seals b[plain:] in place, under the nonce before it. What lies between
// start and that nonce is authenticated. An aead that draws its own nonces replaces that one.
func encrypt(aead cipher.AEAD, b []byte, start, plain int) []byte {
	b = slices.Grow(b, tagSize)
	nonce := plain - nonceSize
	if aead.NonceSize() == 0 {
		return append(b[:nonce], aead.Seal(nil, nil, b[plain:], b[start:nonce])...)
	}
	return b[:plain+len(aead.Seal(b[plain:plain], b[nonce:plain], b[plain:], b[start:nonce]))]
}

// decrypt undoes encrypt in place. It returns false if b is not genuine.
func decrypt(aead cipher.AEAD, b []byte, plain int) ([]byte, bool) {
	nonce := plain - nonceSize
	if aead.NonceSize() == 0 {
		text, err := aead.Open(nil, nil, b[nonce:], b[:nonce])
		return append(b[plain:plain], text...), err == nil
	}
	text, err := aead.Open(b[plain:plain], b[nonce:plain], b[plain:], b[:nonce])
	return text, err == nil
}

// wholeFrame returns nil unless b is exactly one frame.
func wholeFrame(b []byte) wire.Frame {
	if frame, rest, _ := wire.Split(b, MaxDatagram); len(rest) == 0 {
		return frame
	}
	return nil
}

// A Request is a datagram that an edge has opened. Opening another in its place reuses its slices.
type Request struct {
	Holder
	Return
	Time   uint32     // the sender's estimate of the edges' clock
	Edge   uint16     // the mark of the edge that it is meant for, or 0 for any
	Frame  wire.Frame // it lies in the datagram
	ticket []byte     // scratch space
}

// Return is what it takes to reply to a request.
type Return struct {
	Echo    uint64
	keys    Keys
	kept    *ciphers // of keys, if the cache has them
	replies uint8
}

// Open decrypts a request in place. After ErrDeadTicket, only r.Echo is set.
func (ring *Ring) Open(now uint32, datagram []byte, r *Request) error {
	c := wire.NewCursor(datagram)
	kind, ticket, id := c.U8(), c.Bytes(int(c.U16())), c.Bytes(nonceSize)
	if c.Short() || kind != kindRequest || len(ticket) < minTicket || len(ticket) > MaxTicket ||
		len(datagram) > MaxDatagram || len(datagram) < requestOverhead+len(ticket)+wire.HeaderSize {
		return ErrForged
	}
	r.Return = Return{Echo: le.Uint64(id)}
	if err := ring.openTicket(now, ticket, r); err != nil {
		return err
	}
	r.kept = ring.cache.get(ticket[keyIDSize:], &r.keys)
	text, genuine := decrypt(r.requestCipher(), datagram, len(datagram)-c.Len())
	if !genuine {
		return ErrForged
	}
	c = wire.NewCursor(text)
	r.Time, r.Edge, r.Frame = c.U32(), c.U16(), wholeFrame(c.Rest())
	if r.Frame == nil {
		return ErrForged
	}
	return nil
}

// AppendHint appends the unsealed word that a request's ticket is of no use.
func (r *Return) AppendHint(b []byte) []byte { return le.AppendUint64(append(b, kindHint), r.Echo) }

// Next returns the Return to seal one more reply with, or false after MaxReplies.
func (r *Return) Next() (Return, bool) {
	if r.replies == MaxReplies {
		return Return{}, false
	}
	r.replies++
	return *r, true
}

// SkipToLast has Next give only the last of a request's replies. The gateway takes that whichever earlier ones it has had.
func (r *Return) SkipToLast() { r.replies = MaxReplies - 1 }

// AppendReply appends a reply, to a Return that Next gave. With no frame, it says
// that the request was not taken, and should be sent again with this time and mark.
func (r *Return) AppendReply(b []byte, now uint32, edge uint16, frame []byte, random Random) []byte {
	out, plain := appendNonce(le.AppendUint64(append(b, kindReply), r.Echo), random)
	out = append(le.AppendUint16(le.AppendUint32(out, now), edge), r.replies-1)
	return encrypt(r.replyCipher(), append(out, frame...), len(b), plain)
}
