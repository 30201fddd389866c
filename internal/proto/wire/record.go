package wire

import (
	"math"
	"time"
)

// A Record is a write that took effect.
//
//	| time 8 | tag 8 | commit 8 | offset 8 | session 8 | request 8 |
//	| payload length + 2^28 * has headers + 2^29 * has expiry + 2^30 * is judged 4 |
//	| extras | [judgement] | topic length 1 | topic | credential length 1 | credential | payload |
type Record struct {
	Commit                     Commit
	Offset                     uint64
	Session                    SessionID
	Request                    RequestNum
	Topic, Credential, Payload []byte

	Time int64  // when it was logged, in Unix nanoseconds; 0 if that was in format 1
	Tag  uint64 // as its writer gave it

	Extras    `format:"5"`
	Judgement `format:"5"`
}

// A Judgement is what an edge tells one reader of a record that has an expiry.
// It is zero in any other record, and in what replicas store and send.
//
//	| expires 8 | life in milliseconds 8 | flags 1: expired 1, binding 2, cancelled 4 |
type Judgement struct {
	// Expires is the expiry on the cluster's calendar, in Unix milliseconds. It is at least 1, and only for display.
	Expires int64
	// Life is how long the record lasts, counted from when the reader sent its Fetch. It is 0 if Expired.
	// Counting from then allows for any delay on the way, and needs no clock that agrees with the cluster's.
	Life    time.Duration
	Expired bool
	// Binding says that the reader is a gateway, which must not be handed the payload once Life has passed.
	Binding bool
	// Cancelled comes with Expired, for a fleet command that was withdrawn: see PermitWithdrawn.
	Cancelled bool
}

const (
	isJudged = 1 << 30
	// JudgementSize is what a Judgement adds to a record.
	JudgementSize = 17
)

// Withheld reports that the record is only a notice: it has expired, and its payload has been taken out.
func (j *Judgement) Withheld() bool { return j.Expired && j.Binding }

// Age is called by a door or a client just before it hands a record on. It takes the time since
// the Fetch was sent, and returns how long the record still lasts. If it has run out, it becomes
// Expired, and for a gateway a notice. A record without an expiry is left as it is, and gives 0.
func (r *Record) Age(sinceFetch time.Duration) (left time.Duration) {
	if r.Expires == 0 {
		return 0
	}
	if !r.Expired && r.Life > sinceFetch {
		return r.Life - sinceFetch
	}
	if r.Expired, r.Life = true, 0; r.Binding {
		r.Payload = nil
	}
	return 0
}

// StampedSize returns the bytes that AppendStamped adds.
func (r *Record) StampedSize() int {
	return 54 + r.extrasSize() + int(Flag(r.Expires != 0, JudgementSize)) + len(r.Topic) + len(r.Credential) + len(r.Payload)
}

// AppendStamped appends the record as a Delivery holds it.
func (r *Record) AppendStamped(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint64(b, uint64(r.Time)), r.Tag)
	b = AppendU64(AppendU64(le.AppendUint64(AppendU64(b, r.Commit), r.Offset), r.Session), r.Request)
	if r.HasExtras() {
		b = r.appendExtended(b)
	} else {
		b = le.AppendUint32(b, uint32(len(r.Payload)))
	}
	return append(AppendText(AppendText(b, r.Topic), r.Credential), r.Payload...)
}

func (r *Record) appendExtended(b []byte) []byte {
	size := uint32(len(r.Payload)) | r.extrasFlags()
	if r.Expires == 0 {
		return r.appendExtras(le.AppendUint32(b, size))
	}
	b = r.appendExtras(le.AppendUint32(b, size|isJudged))
	b = le.AppendUint64(le.AppendUint64(b, uint64(r.Expires)), uint64(r.Life.Milliseconds()))
	return append(b, Flag(r.Expired, 1)|Flag(r.Binding, 2)|Flag(r.Cancelled, 4))
}

// NextStamped reads the first record of Delivery.Data and returns what follows it.
func (r *Record) NextStamped(data []byte) (rest []byte, err error) {
	c := NewCursor(data)
	r.Time, r.Tag = int64(c.U64()), c.U64()
	r.Commit, r.Offset, r.Session, r.Request = c.Commit(), c.U64(), c.SessionID(), c.RequestNum()
	size := c.U32()
	r.Extras, r.Judgement = Extras{}, Judgement{}
	if size >= hasHeaders {
		r.Extras = c.extras(size)
		if size&isJudged != 0 {
			r.Judgement = c.judgement()
		}
		size &^= hasHeaders | hasExpiry | isJudged
	}
	r.Topic, r.Credential, r.Payload = c.Text(), c.Text(), c.Bytes(int(size))
	return c.Rest(), c.Finish("record")
}

func (c *Cursor) judgement() Judgement {
	expires, life, flags := int64(c.U64()), c.U64(), c.U8()
	return Judgement{Expires: expires, Life: Milliseconds(life), Expired: flags&1 != 0, Binding: flags&2 != 0, Cancelled: flags&4 != 0}
}

// Milliseconds returns so many milliseconds, but at most about 146 years, so that sums of times do not overflow.
func Milliseconds(count uint64) time.Duration {
	return time.Duration(min(count, math.MaxInt64/2/uint64(time.Millisecond))) * time.Millisecond
}
