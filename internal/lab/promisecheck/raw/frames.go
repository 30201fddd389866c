// Package raw speaks to edges without the client library, so that it can send
// what the library never would. It follows docs/protocol.md and docs/http.md,
// and shares no code with the product.
package raw

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

const (
	typeGreeting = 1
	typeSubmit   = 2
	typeClose    = 3
	typeAnswer   = 4
	typeError    = 7

	flagPressure = 1
	flagNonce    = 2
	flagKnown    = 4

	maxFrame = 4 << 20
)

var (
	le = binary.LittleEndian

	errMalformed = errors.New("malformed frame")

	resultNames = map[uint64]string{
		1: "ok", 2: "registered", 3: "closed", 4: "applied", 5: "refused", 6: "replayed", 7: "already_applied", 8: "conflict",
		9: "stale", 10: "gap", 11: "session_ended", 12: "retry_later", 13: "invalid", 14: "truncated", 15: "forbidden", 16: "not_found",
	}
)

// Checksum returns a write's checksum.
func Checksum(topic string, payload []byte) uint64 {
	sum := sha256.Sum256(append(append([]byte{byte(len(topic))}, topic...), payload...))
	return le.Uint64(sum[:])
}

// Extend adds a checksum to a digest.
func Extend(digest, checksum uint64) uint64 {
	z := (digest ^ checksum) + 0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func encode(c *history.Call) []byte {
	b := le.AppendUint64([]byte{0, 0, 0, 0, 1, typeSubmit}, c.Session)
	switch {
	case c.Close && c.Quiet:
		b[5], b = typeClose, append(b, 1)
	case c.Close:
		b[5], b = typeClose, append(b, 0)
	default:
		if c.Session == 0 {
			b = le.AppendUint64(appendID(b, c.Nonce), c.Since)
			b = appendID(append(b, byte(c.Window)), c.Finished)
		}
		b = append(le.AppendUint64(b, c.First), byte(len(c.Writes)))
		for _, w := range c.Writes {
			b = le.AppendUint32(le.AppendUint64(b, w.Sum), uint32(len(w.Payload)))
			b = append(append(append(b, byte(len(w.Topic))), w.Topic...), w.Payload...)
		}
	}
	le.PutUint32(b, uint32(len(b)-4))
	return b
}

// appendID appends 32 hex digits as an id, or zeros for none.
func appendID(b []byte, digits string) []byte {
	var id [16]byte
	if _, err := hex.Decode(id[:], []byte(digits)); err != nil {
		panic(err)
	}
	return append(b, id[:]...)
}

func readFrame(r io.Reader) (kind byte, body []byte, err error) {
	var head [6]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return 0, nil, err
	}
	length := le.Uint32(head[:])
	if length < 2 || length > maxFrame || head[4] != 1 {
		return 0, nil, fmt.Errorf("%w: it begins %x", errMalformed, head)
	}
	body = make([]byte, length-2)
	_, err = io.ReadFull(r, body)
	return head[5], body, err
}

// fields reads a body. Past its end it yields zeros, and sets short.
type fields struct {
	rest  []byte
	short bool
}

func (f *fields) bytes(n int) []byte {
	b := make([]byte, n)
	got := copy(b, f.rest)
	f.rest, f.short = f.rest[got:], f.short || got < n
	return b
}

func (f *fields) number(size int) uint64 {
	return le.Uint64(append(f.bytes(size), make([]byte, 8-size)...))
}

// A subject is all that an answer says about which call it is for.
type subject struct {
	nonce   string
	session uint64
	first   uint64
	close   bool
}

func subjectOf(c *history.Call) subject {
	return subject{nonce: c.Nonce, session: c.Session, first: c.First, close: c.Close}
}

func decodeAnswer(body []byte) (history.Answer, subject, error) {
	f := fields{rest: body}
	a := history.Answer{Result: resultNames[f.number(1)]}
	flags := f.number(1)
	a.Pressure, a.Session, a.Commit = flags&flagPressure != 0, f.number(8), f.number(8)
	f.bytes(4 + 8) // retry after, next
	s := subject{session: a.Session, close: a.Result == "closed"}
	if flags&flagNonce != 0 {
		s = subject{nonce: hex.EncodeToString(f.bytes(16))}
	}
	if flags&flagKnown != 0 {
		f.bytes(8) // session
		through, refused := f.number(8), f.number(2)
		a.Receipt = &history.Receipt{Through: through, Digest: f.number(8)}
		for bit := range uint64(16) {
			if refused>>bit&1 != 0 {
				a.Receipt.Refused = append(a.Receipt.Refused, through-bit)
			}
		}
	}
	s.first = f.number(8)
	for range f.number(1) {
		a.Replies = append(a.Replies, history.Reply{Result: resultNames[f.number(1)], Commit: f.number(8), Offset: f.number(8)})
	}
	if f.short || len(f.rest) > 0 || a.Result == "" {
		return a, s, fmt.Errorf("%w: answer %x", errMalformed, body)
	}
	return a, s, nil
}
