package wire

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"unicode/utf8"
)

// A Nonce names a registration before it has a session number. It is never zero.
type Nonce = [16]byte

// A Write is one request: a record to append.
type Write struct {
	Checksum       uint64
	Topic, Payload []byte

	// A cluster takes these from format 2 on. Each is left out if it is 0, and
	// neither is in the checksum, so a repeat may differ in them.
	Tag uint64 `format:"2"` // the application's mark, which goes into the record
	// Deadline is a time on the cluster's clock, in Unix milliseconds. A write that
	// reaches the log after it is refused.
	Deadline uint64 `format:"2"`

	// The headers are in the checksum. The expiry is not, since each repeat may restate it.
	Extras `format:"5"`
}

// The bits beside a payload's length that say which optional fields follow it.
const (
	writeTag = 1 << iota
	writeDeadline

	writeShift = 30
)

func (w *Write) optional() uint8 {
	return Flag(w.Tag != 0, writeTag) | Flag(w.Deadline != 0, writeDeadline)
}

// Size returns the bytes that the write takes in a Submit.
func (w *Write) Size() int {
	return 13 + 8*bits.OnesCount8(w.optional()) + w.extrasSize() + len(w.Topic) + len(w.Payload)
}

// Checksum identifies a write's content: the first eight bytes of
// SHA-256(topic length 1 | topic | payload).
func Checksum(topic, payload []byte) uint64 {
	var head [1 + MaxTopic]byte
	var sum [sha256.Size]byte
	h := sha256.New()
	h.Write(AppendText(head[:0], topic))
	h.Write(payload)
	return le.Uint64(h.Sum(sum[:0]))
}

// Sum returns the checksum of the write's topic, headers and payload. Without headers that is Checksum.
// With them it hashes | 0 1 | length of the headers 2 | headers | first, and no topic's length is 0.
func (w *Write) Sum() uint64 {
	if len(w.Headers) == 0 {
		return Checksum(w.Topic, w.Payload)
	}
	var head [1 + MaxTopic]byte
	var sum [sha256.Size]byte
	h := sha256.New()
	h.Write(le.AppendUint16(head[:1], uint16(len(w.Headers))))
	h.Write(w.Headers)
	h.Write(AppendText(head[:0], w.Topic))
	h.Write(w.Payload)
	return le.Uint64(h.Sum(sum[:0]))
}

// CheckContent returns an error unless the write's topic, headers and size are valid.
func (w *Write) CheckContent() error {
	switch {
	case len(w.Payload) > MaxPayload:
		return fmt.Errorf("a payload of %d bytes, and the limit is %d", len(w.Payload), MaxPayload)
	case len(w.Headers) == 0:
		return CheckTopic(w.Topic)
	case len(w.Headers) <= MaxHeaders && len(w.Payload)+len(w.Headers) > MaxPayload:
		return fmt.Errorf("a payload and headers of %d bytes, and the limit is %d", len(w.Payload)+len(w.Headers), MaxPayload)
	}
	return cmp.Or(CheckTopic(w.Topic), w.Headers.Check())
}

// CheckTopic returns an error unless the topic is 1 to MaxTopic bytes of UTF-8
// without ASCII control characters.
func CheckTopic(topic []byte) error {
	if len(topic) == 0 || len(topic) > MaxTopic {
		return fmt.Errorf("a topic has 1 to %d bytes, not %d", MaxTopic, len(topic))
	}
	for _, c := range topic {
		if c < ' ' || c == 0x7f {
			return fmt.Errorf("topic %q holds a control character", topic)
		}
	}
	if !utf8.Valid(topic) {
		return fmt.Errorf("topic %q is not UTF-8", topic)
	}
	return nil
}

// Tenure is what a registration asks of its slot. A cluster in format 1 only leases.
type Tenure uint8

// The tenures.
const (
	Lease        Tenure = iota // keep it while the session is active
	Yield                      // end the session whenever its slot is wanted
	LeaseOrYield               // lease while slots are plentiful

	// The window shares its byte.
	asksTagBit  = 32
	tenureShift = 6
)

// A Submit carries consecutive writes of one session. With Session 0 it is a
// registration, and its writes run only in that nonce's session. With a
// session and no writes it is a keep-alive.
//
//	| session 8 | registration, if session is 0 | first 8 | count 1 | writes |
//	registration: | nonce 16 | since 8 | window + 32 * asks tag + 64 * tenure 1 | finished 16 |
//	write:        | checksum 8 | payload length + 2^28 * has headers + 2^29 * has expiry + 2^30 * has tag + 2^31 * has deadline 4 |
//	              | [tag 8] | [deadline 8] | extras | topic length 1 | topic | payload |
type Submit struct {
	Session SessionID

	Nonce    Nonce
	Since    Commit
	Window   uint8
	Tenure   Tenure `format:"2"`
	AsksTag  bool   `format:"2"` // the answer is to give the credential's last tag
	Finished Nonce  // the nonce of the last session that ran anything, if the client is done with it

	First  RequestNum // request number of Writes[0]; 0 without writes
	Writes []Write

	// MQTT, if set, is an MQTTCommand, and Session is then an MQTT connection. Only an edge
	// makes such a submit. It adds 128 to the count, and puts | length 2 | part | after that.
	MQTT []byte `format:"3"`
}

// hasMQTT is added to the count of a Submit's writes, or of an Answer's replies.
const hasMQTT = 128

func appendCount(b []byte, count int, mqtt []byte) []byte {
	if len(mqtt) == 0 {
		return append(b, byte(count))
	}
	return append(le.AppendUint16(append(b, byte(count)|hasMQTT), uint16(len(mqtt))), mqtt...)
}

// count reads what appendCount wrote. An empty part leaves the count too high.
func (c *Cursor) count() (count int, mqtt []byte) {
	count = int(c.U8())
	if count&hasMQTT != 0 && count&^hasMQTT <= MaxWindow {
		mqtt = c.Bytes(int(c.U16()))
	}
	if len(mqtt) == 0 {
		return count, nil
	}
	return count &^ hasMQTT, mqtt
}

// Append appends the frame.
func (s *Submit) Append(b []byte) []byte {
	return End(s.AppendBody(Begin(b, TypeSubmit)), len(b))
}

// AppendBody appends the frame's body alone.
func (s *Submit) AppendBody(b []byte) []byte {
	b = AppendU64(b, s.Session)
	if s.Session == 0 {
		b = append(b, s.Nonce[:]...)
		b = append(AppendU64(b, s.Since), s.windowByte())
		b = append(b, s.Finished[:]...)
	}
	b = appendCount(AppendU64(b, s.First), len(s.Writes), s.MQTT)
	for i := range s.Writes {
		w := &s.Writes[i]
		b = le.AppendUint32(le.AppendUint64(b, w.Checksum), uint32(len(w.Payload))|w.extrasFlags()|uint32(w.optional())<<writeShift)
		if w.Tag != 0 {
			b = le.AppendUint64(b, w.Tag)
		}
		if w.Deadline != 0 {
			b = le.AppendUint64(b, w.Deadline)
		}
		b = append(AppendText(w.appendExtras(b), w.Topic), w.Payload...)
	}
	return b
}

func (s *Submit) windowByte() uint8 {
	return s.Window | Flag(s.AsksTag, asksTagBit) | uint8(s.Tenure)<<tenureShift
}

func (s *Submit) setWindowByte(b uint8) {
	s.Window, s.AsksTag, s.Tenure = b&(asksTagBit-1), b&asksTagBit != 0, Tenure(b>>tenureShift)
}

// Decode reads a body and checks its shape. Verify checks its content.
func (s *Submit) Decode(body []byte) error {
	c := NewCursor(body)
	*s = Submit{Session: c.SessionID(), Writes: s.Writes[:0]}
	if s.Session == 0 {
		s.Nonce, s.Since, s.Window, s.Finished = c.ID(), c.Commit(), c.U8(), c.ID()
		s.setWindowByte(s.Window)
	}
	s.First = c.RequestNum()
	var count int
	count, s.MQTT = c.count()
	if count > MaxWindow {
		return fmt.Errorf("%w: %d writes in one submit, and the limit is %d", ErrMalformed, count, MaxWindow)
	}
	for range count {
		s.Writes = append(s.Writes, Write{}) // filled in place, which spares a copy
		w := &s.Writes[len(s.Writes)-1]
		w.Checksum = c.U64()
		size := c.U32()
		if size>>writeShift&writeTag != 0 {
			w.Tag = c.U64()
		}
		if size>>writeShift&writeDeadline != 0 {
			w.Deadline = c.U64()
		}
		if size&(hasHeaders|hasExpiry) != 0 {
			w.Extras = c.extras(size)
		}
		size &= hasHeaders - 1
		if size > MaxPayload {
			return fmt.Errorf("%w: a payload of %d bytes, and the limit is %d", ErrTooLarge, size, MaxPayload)
		}
		w.Topic, w.Payload = c.Text(), c.Bytes(int(size))
	}
	if err := c.Finish("submit"); err != nil {
		return err
	}
	return s.checkShape()
}

func (s *Submit) checkShape() error {
	switch count := len(s.Writes); {
	case count > 0 && (s.First == 0 || s.First > math.MaxInt64):
		return fmt.Errorf("%w: request number %d is not from 1 to 2^63-1", ErrMalformed, s.First)
	case s.Session != 0:
	case s.Nonce == Nonce{}:
		return fmt.Errorf("%w: the nonce is zero", ErrMalformed)
	case s.Window == 0 || s.Window > MaxWindow:
		return fmt.Errorf("%w: window %d is not from 1 to %d", ErrMalformed, s.Window, MaxWindow)
	case s.Tenure > LeaseOrYield:
		return fmt.Errorf("%w: tenure %d is unknown", ErrMalformed, s.Tenure)
	case s.Since == 0 && count > 0:
		return fmt.Errorf("%w: a registration with since 0 cannot carry writes", ErrMalformed)
	}
	return nil
}

// Check refuses a submit that Decode would refuse, and one of which it would refuse a part:
// an edge may pass on only the last writes. Logs may hold the second kind, so Decode takes it.
func (s *Submit) Check() error {
	if err := s.checkShape(); err != nil {
		return err
	}
	if last := s.First + RequestNum(len(s.Writes)) - 1; len(s.Writes) > 0 && last > math.MaxInt64 {
		return fmt.Errorf("%w: request number %d is not from 1 to 2^63-1", ErrMalformed, last)
	}
	return nil
}

// Verify checks every write's topic, headers and checksum in a client's submit, which has no MQTT part.
func (s *Submit) Verify() error {
	if s.MQTT != nil {
		return fmt.Errorf("%w: %d writes in one submit, and the limit is %d", ErrMalformed, hasMQTT+len(s.Writes), MaxWindow)
	}
	for i := range s.Writes {
		w := &s.Writes[i]
		err := w.CheckContent()
		if err == nil && w.Checksum != w.Sum() {
			err = errors.New("the checksum does not match the topic, headers and payload")
		}
		if err != nil {
			return fmt.Errorf("%w: request %d: %w", ErrMalformed, s.First+RequestNum(i), err)
		}
	}
	return nil
}

// Format returns the lowest cluster format that understands the submit.
func (s *Submit) Format() Format {
	if s.hasExtras() {
		return Format5
	}
	if s.MQTT != nil {
		return Format3
	}
	if s.Tenure != Lease || s.AsksTag || slices.ContainsFunc(s.Writes, func(w Write) bool { return w.optional() != 0 }) {
		return Format2
	}
	return Format1
}

func (s *Submit) hasExtras() bool {
	for i := range s.Writes {
		if s.Writes[i].HasExtras() {
			return true
		}
	}
	return false
}

// Numbers returns how many commit numbers the submit uses: one for a
// registration, then one for each write, and at least one.
func (s *Submit) Numbers() int {
	if s.Session == 0 {
		return 1 + len(s.Writes)
	}
	return max(1, len(s.Writes))
}

// A Close ends a session. A quiet one is not answered.
//
//	| session 8 | flags 1: quiet 1, last 2 |
type Close struct {
	Session SessionID
	Quiet   bool
	// Last gives up the voucher of the session's writer, which will not write again. Earlier versions ignore it.
	Last bool `format:"5"`
}

// Append appends the frame.
func (m *Close) Append(b []byte) []byte {
	return End(append(AppendU64(Begin(b, TypeClose), m.Session), Flag(m.Quiet, 1)|Flag(m.Last, 2)), len(b))
}

// Decode reads a body.
func (m *Close) Decode(body []byte) error {
	c := NewCursor(body)
	id, flags := c.SessionID(), c.U8()
	*m = Close{Session: id, Quiet: flags&1 != 0, Last: flags&2 != 0}
	return c.Finish("close")
}
