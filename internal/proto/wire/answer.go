package wire

import "fmt"

// A Reply is the outcome of one write. Commit and Offset are the original
// reply's, for Applied, Replayed and AlreadyApplied. A refused write stays
// Refused when it is repeated, and its Commit is where it was refused.
type Reply struct {
	Result Result
	Commit Commit
	Offset uint64
}

// A Receipt says what an ended session did. Through 0 is proof that nothing ran.
type Receipt struct {
	Session SessionID
	Through RequestNum // requests 1 to Through were applied or refused, and no others ever will be
	Refused uint16     // bit i: request Through-i was refused
	Digest  uint64     // running digest of the checksums of requests 1 to Through
}

// A LastTag is the tag of a credential's latest record that has one.
type LastTag struct {
	Tag       uint64
	Commit    Commit // both 0 if there is none
	Forgotten bool   // there may have been one
}

// An Answer answers one Submit or Close.
//
//	| result 1 | flags 1 | session 8 | commit 8 | retry after 4 | next 8 |
//	| nonce 16, if flagged | receipt, if flagged | stay 4, if yielded |
//	| last tag, if flagged | first 8 | count 1 | replies | tail |
//	flags:   pressure 1, nonce 2, receipt 4, taken 8, yielded 16, ended 32, roomy 64, last tag 128
//	last tag: | tag 8 | commit 8 | forgotten 1 |
//	receipt: | session 8 | through 8 | refused 2 | digest 8 |
//	reply:   | result 1 | commit 8 | offset 8 |
type Answer struct {
	// Result is OK or Registered if the session took the writes. Otherwise it is
	// Closed, SessionEnded, RetryLater, or for a registration Stale, Invalid
	// (since is not committed) or Gap (there is no slot, and request 1 is missing).
	Result     Result
	Pressure   bool       // others want a slot: finish and close
	Taken      bool       // with RetryLater: what is in the way is the credential's own live session
	Session    SessionID  // 0 for a registration that was not granted
	Commit     Commit     // a number already committed, for the next since; may be 0 with RetryLater
	RetryAfter uint32     // milliseconds, with RetryLater here or in a reply
	Next       RequestNum // the request number that a live session expects
	Nonce      Nonce      // set exactly when answering a registration

	// With OK or Registered, the session is leased unless one of these is set.
	Yielded bool   `format:"2"` // it ends whenever its slot is wanted
	Ended   bool   `format:"2"` // it had no slot, and has ended with this answer
	Stay    uint32 `format:"2"` // with Yielded: about how many milliseconds it will last if idle
	// Roomy says that the cluster is far from forgetting any credential, so an old since is safe.
	Roomy bool `format:"2"`

	// Known says, with SessionEnded, Stale, Closed or Ended, that Receipt holds the
	// session's outcome. Without it the outcome is unknown.
	Known   bool
	Receipt Receipt

	// HasLastTag is set in the answer to a registration that asked for LastTag and was granted.
	HasLastTag bool    `format:"2"`
	LastTag    LastTag `format:"2"`

	// Replies are for the requests from First. With SessionEnded or Stale they are
	// those that the receipt keeps, and otherwise the Submit's.
	First   RequestNum
	Replies []Reply

	// MQTT is the MQTTSession for an edge's CONNECT. It follows the count, as in a Submit.
	MQTT []byte `format:"3"`

	AnswerTail `format:"5"`
}

const (
	answerPressure = 1 << iota
	answerNonce
	answerReceipt
	answerTaken
	answerYielded
	answerEnded
	answerRoomy
	answerLastTag
)

// Append appends the frame.
func (a *Answer) Append(b []byte) []byte {
	start, named := len(b), a.Nonce != Nonce{}
	b = append(Begin(b, TypeAnswer), byte(a.Result),
		Flag(a.Pressure, answerPressure)|Flag(named, answerNonce)|Flag(a.Known, answerReceipt)|Flag(a.Taken, answerTaken)|
			Flag(a.Yielded, answerYielded)|Flag(a.Ended, answerEnded)|Flag(a.Roomy, answerRoomy)|Flag(a.HasLastTag, answerLastTag))
	b = AppendU64(AppendU64(b, a.Session), a.Commit)
	b = AppendU64(le.AppendUint32(b, a.RetryAfter), a.Next)
	if named {
		b = append(b, a.Nonce[:]...)
	}
	if r := &a.Receipt; a.Known {
		b = AppendU64(AppendU64(b, r.Session), r.Through)
		b = le.AppendUint64(le.AppendUint16(b, r.Refused), r.Digest)
	}
	if a.Yielded {
		b = le.AppendUint32(b, a.Stay)
	}
	if t := &a.LastTag; a.HasLastTag {
		b = append(AppendU64(le.AppendUint64(b, t.Tag), t.Commit), Flag(t.Forgotten, 1))
	}
	b = appendCount(AppendU64(b, a.First), len(a.Replies), a.MQTT)
	for _, r := range a.Replies {
		b = le.AppendUint64(AppendU64(append(b, byte(r.Result)), r.Commit), r.Offset)
	}
	return End(a.appendTail(b), start)
}

// Decode reads a body.
func (a *Answer) Decode(body []byte) error {
	c := NewCursor(body)
	result, flags := Result(c.U8()), c.U8()
	*a = Answer{
		Result: result, Pressure: flags&answerPressure != 0, Known: flags&answerReceipt != 0, Taken: flags&answerTaken != 0,
		Yielded: flags&answerYielded != 0, Ended: flags&answerEnded != 0, Roomy: flags&answerRoomy != 0,
		Session: c.SessionID(), Commit: c.Commit(), RetryAfter: c.U32(), Next: c.RequestNum(), Replies: a.Replies[:0],
	}
	if flags&answerNonce != 0 {
		a.Nonce = c.ID()
	}
	if a.Known {
		a.Receipt = Receipt{Session: c.SessionID(), Through: c.RequestNum(), Refused: c.U16(), Digest: c.U64()}
	}
	if a.Yielded {
		a.Stay = c.U32()
	}
	a.HasLastTag = flags&answerLastTag != 0
	if a.HasLastTag {
		a.LastTag = LastTag{Tag: c.U64(), Commit: c.Commit(), Forgotten: c.U8() != 0}
	}
	a.First = c.RequestNum()
	var count int
	count, a.MQTT = c.count()
	if count > MaxWindow {
		return fmt.Errorf("%w: %d replies in one answer, and the limit is %d", ErrMalformed, count, MaxWindow)
	}
	for range count {
		a.Replies = append(a.Replies, Reply{Result: Result(c.U8()), Commit: c.Commit(), Offset: c.U64()})
	}
	if !a.decodeTail(&c) {
		return fmt.Errorf("%w: the end of an answer does not have the parts that it names", ErrMalformed)
	}
	return c.Finish("answer")
}
