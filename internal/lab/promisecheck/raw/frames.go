// Package raw speaks to edges without the client library, so that it can send
// what the library never would. It follows docs/reference/protocol.md, docs/reference/datagrams.md
// and docs/reference/http.md, and shares no code with the product.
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
	typeGreeting  = 1
	typeSubmit    = 2
	typeClose     = 3
	typeAnswer    = 4
	typeError     = 7
	typeHeld      = 32
	typeAskTicket = 33
	typeTicket    = 34
	typeCutOff    = 35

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
			b = appendID(append(b, byte(c.Window+32*bit(c.AsksTag)+64*c.Tenure)), c.Finished)
		}
		b = append(le.AppendUint64(b, c.First), byte(len(c.Writes)))
		for _, w := range c.Writes {
			b = le.AppendUint32(le.AppendUint64(b, w.Sum), uint32(len(w.Payload)+bit(w.Tag != 0)<<30+bit(w.Deadline != 0)<<31))
			for _, optional := range []uint64{w.Tag, uint64(w.Deadline)} {
				if optional != 0 {
					b = le.AppendUint64(b, optional)
				}
			}
			b = append(append(append(b, byte(len(w.Topic))), w.Topic...), w.Payload...)
		}
	}
	le.PutUint32(b, uint32(len(b)-4))
	return b
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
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

// A subject is the registration or session that a call or an answer is about.
type subject struct {
	nonce   string
	session uint64
	close   bool
}

func subjectOf(c *history.Call) subject {
	return subject{nonce: c.Nonce, session: c.Session, close: c.Close}
}

// decodeAnswer reads the layout of the first release unless format2 is set.
func decodeAnswer(body []byte, format2 bool) (history.Answer, subject, error) {
	f := fields{rest: body}
	a := history.Answer{Result: resultNames[f.number(1)], Flags: uint8(f.number(1)), Session: f.number(8), Commit: f.number(8)}
	f.bytes(4 + 8) // retry after, next
	s := subject{session: a.Session, close: a.Result == "closed"}
	if a.Flags&history.FlagNonce != 0 {
		s = subject{nonce: hex.EncodeToString(f.bytes(16))}
	}
	if a.Flags&history.FlagKnown != 0 {
		a.Receipt = &history.Receipt{Session: f.number(8), Through: f.number(8)}
		refused := f.number(2)
		a.Receipt.Digest = f.number(8)
		for bit := range uint64(16) {
			if refused>>bit&1 != 0 {
				a.Receipt.Refused = append(a.Receipt.Refused, a.Receipt.Through-bit)
			}
		}
	}
	if format2 && a.Flags&history.FlagYielded != 0 {
		f.bytes(4) // stay
	}
	if format2 && a.Flags&history.FlagLastTag != 0 {
		a.LastTag = &history.LastTag{Tag: f.number(8), Commit: f.number(8), Forgotten: f.number(1) != 0}
	}
	a.First = f.number(8)
	for range f.number(1) {
		a.Replies = append(a.Replies, history.Reply{Result: resultNames[f.number(1)], Commit: f.number(8), Offset: f.number(8)})
	}
	if f.short || len(f.rest) > 0 || a.Result == "" {
		return a, s, fmt.Errorf("%w: answer %x", errMalformed, body)
	}
	if format2 && a.Receipt != nil && len(a.Replies) > 0 && (a.Result == "stale" || a.Result == "session_ended") {
		a.Receipt.Replies = map[uint64]history.Reply{}
		for i, reply := range a.Replies {
			a.Receipt.Replies[a.First+uint64(i)] = reply
		}
		a.First, a.Replies = 0, nil
	}
	return a, s, nil
}

// fits reports whether an answer about the call's subject can be to that call.
func fits(c *history.Call, a *history.Answer) bool {
	switch {
	case !c.Format2:
		return a.First == c.First
	case a.Receipt != nil && a.Receipt.Replies != nil:
		return true
	case len(c.Writes) == 0:
		return a.First == 0
	}
	return a.First >= c.First && a.First+uint64(max(1, len(a.Replies))) <= c.First+uint64(len(c.Writes))
}

// interpret turns an edge's frame into an answer. A frame that the documents
// do not allow here becomes one too, so that it is on record.
func interpret(kind byte, body []byte, format2 bool) (history.Answer, subject, error) {
	const revoked, busy = 5, 6
	err := fmt.Errorf("%w: type %d, %q", errMalformed, kind, body)
	switch {
	case kind == typeAnswer:
		a, about, malformed := decodeAnswer(body, format2)
		if err = malformed; err == nil {
			return a, about, nil
		}
	case kind == typeError && len(body) > 0 && body[0] == busy:
		return history.Answer{}, subject{}, errors.New("the edge is busy")
	case kind == typeError && len(body) > 0 && body[0] == revoked:
		return history.Answer{Result: history.ShutOut}, subject{}, errors.New("the certificate is revoked")
	}
	return history.Answer{Result: "malformed", Word: err.Error()}, subject{}, err
}
