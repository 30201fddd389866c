package wire

import (
	"fmt"
	"math/bits"
	"time"
)

// MaxBatch bounds the commands of one Batch, in bytes.
const MaxBatch = 512 << 10

// BatchHeadSize is the size of a Batch frame without commands.
const BatchHeadSize = HeaderSize + 17

// A Batch carries commands from an edge to the primary. A replica that is not
// the primary of View drops it, and the edge sends it again when it learns of
// a newer view or reconnects.
//
//	| id 8 | view 8 | flags 1 | commands |
//	flags: probe 1, control 2, two that are ignored, and in the high four bits the length in bits of Waited
//
// To build one in place, reserve BatchHeadSize bytes, append each Command, and
// call Seal.
type Batch struct {
	ID       uint64 // echoed in Answers
	View     uint64
	Probe    bool // answer from applied state, and log nothing
	Control  bool // only positions and closes: logged even when the disk is nearly full
	Commands []byte

	// Waited is for how many milliseconds commands have been waiting at the edge for room
	// in its Grant, or 0 if none has waited since the batch before.
	// It arrives rounded down to a power of two, and at most as 16,384.
	Waited uint32 `format:"2"`
	// Patience is how long after its last entry the primary may wait for other batches to join
	// this one. It arrives as RoundPatience gives it. A primary of format 4 ignores it.
	Patience time.Duration `format:"5"`
}

// MaxPatience is the longest Batch.Patience.
const MaxPatience = 8 * time.Millisecond

// patiences are the values that a batch can carry.
var patiences = [4]time.Duration{0, time.Millisecond, 3 * time.Millisecond, MaxPatience}

// RoundPatience rounds down to one of those values.
func RoundPatience(d time.Duration) time.Duration { return patiences[packPatience(d)] }

func packPatience(d time.Duration) byte {
	return Flag(d >= patiences[1], 1) + Flag(d >= patiences[2], 1) + Flag(d >= patiences[3], 1)
}

func (m *Batch) appendHead(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint64(Begin(b, TypeBatch), m.ID), m.View)
	return append(b, Flag(m.Probe, 1)|Flag(m.Control, 2)|packPatience(m.Patience)<<2|byte(min(bits.Len32(m.Waited), 15))<<4)
}

// Append appends the frame.
func (m *Batch) Append(b []byte) []byte { return End(append(m.appendHead(b), m.Commands...), len(b)) }

// Seal writes m, but for Commands, over the first BatchHeadSize bytes of frame.
func (m *Batch) Seal(frame []byte) Frame {
	m.appendHead(frame[:0])
	return End(frame, 0)
}

// Decode reads a body. SurveyCommands checks its commands.
func (m *Batch) Decode(body []byte) error {
	c := NewCursor(body)
	id, view, flags := c.U64(), c.U64(), c.U8()
	*m = Batch{
		ID: id, View: view, Probe: flags&1 != 0, Control: flags&2 != 0, Commands: c.Rest(),
		Waited: 1 << (flags >> 4) >> 1, Patience: patiences[flags>>2&3],
	}
	if len(m.Commands) > MaxBatch {
		return fmt.Errorf("%w: a batch of %d bytes, and the limit is %d", ErrTooLarge, len(m.Commands), MaxBatch)
	}
	return c.Finish("batch")
}

// Answers answers a Batch. Frames holds, for each command in order, a whole
// frame for its sender or four zero bytes.
//
//	| id 8 | frames |
type Answers struct {
	ID     uint64
	Frames []byte // read them with NextAnswer
}

// BeginAnswers appends the start of an Answers frame, which End completes.
func BeginAnswers(b []byte, id uint64) []byte { return le.AppendUint64(Begin(b, TypeAnswers), id) }

// AppendNoAnswer appends the mark of a command that has no answer.
func AppendNoAnswer(b []byte) []byte { return append(b, 0, 0, 0, 0) }

// Append appends the frame.
func (m *Answers) Append(b []byte) []byte {
	return End(append(BeginAnswers(b, m.ID), m.Frames...), len(b))
}

// Decode reads a body.
func (m *Answers) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Answers{ID: c.U64(), Frames: c.Rest()}
	return c.Finish("answers")
}

// NextAnswer takes the first answer from Answers.Frames. It is nil for a
// command that has none.
func NextAnswer(frames []byte) (f Frame, rest []byte, err error) {
	if len(frames) >= 4 && le.Uint32(frames) == 0 {
		return nil, frames[4:], nil
	}
	if f, rest, err = Split(frames, MaxFrame); f == nil && err == nil {
		err = fmt.Errorf("%w: answers are cut short", ErrMalformed)
	}
	return f, rest, err
}

// State is what a replica tells each edge, regularly and when it changes.
//
//	| view 8 | commit 8 | credits 4 | priority credits 4 | lease 4 | flags 1 | [replicas 1 | load 1 | more flags 1 | clock 8 | [lead 8] | [skipped 8] | [undecided 8 | cancelled 8 | (shared 8 | end 8) x 4] | [unasked 1]] |
//	flags: serving 1, primary 2, pressure 4, full 8, and the format in the high four bits
//	more flags: leaderless 1, expired 2, withheld 4, wills 8, and Ready in the high four bits
type State struct {
	Format          Format // the cluster's, as far as the replica has applied the log
	View            uint64
	Commit          Commit // highest applied commit number
	Credits         uint32 // new registrations that this edge may have in flight
	PriorityCredits uint32 // further ones, for priority credentials
	Lease           uint32 // milliseconds
	Serving         bool   // it answers reads
	Primary         bool   // it takes batches for View
	Pressure        bool   // slots are scarce
	Full            bool   // the disk budget is nearly used up

	// These are sent only by a replica that serves.
	Replicas   uint8  `format:"2"` // the cluster's size
	Load       uint8  `format:"2"` // a balance.Load
	Leaderless bool   `format:"2"` // it knows of no working primary
	Expired    bool   `format:"4"` // a KindMQTTExpired would be given a session
	Wills      bool   `format:"5"` // a KindMQTTLease would be given wills to store
	Clock      uint64 `format:"2"` // the cluster's time, in Unix milliseconds
	// Lead is how many milliseconds Clock is ahead of the cluster's date. It is sent from format 3 on.
	Lead int64 `format:"3"`
	// Skipped is the sum of Clock's jumps. Expiries are judged by the clock without them. It is sent from format 5 on.
	Skipped uint64 `format:"5"`
	// Ready, from a primary whose group is in an older format, is the one that nobody in that group holds back, or else 0.
	Ready Format `format:"4"`
	// Withheld is sent unless it is zero, which it is before format 5.
	Withheld Withheld `format:"5"`
	// Unasked says that the group was salvaged while another was down, and so may lack a split of which that one knows. It is sent if it is true.
	Unasked bool `format:"8"`
}

// Append appends the frame.
func (m *State) Append(b []byte) []byte {
	out := AppendU64(le.AppendUint64(Begin(b, TypeState), m.View), m.Commit)
	out = le.AppendUint32(le.AppendUint32(le.AppendUint32(out, m.Credits), m.PriorityCredits), m.Lease)
	out = append(out, Flag(m.Serving, 1)|Flag(m.Primary, 2)|Flag(m.Pressure, 4)|Flag(m.Full, 8)|byte(m.Format)<<4)
	if m.Replicas != 0 {
		withholds := m.Withheld != Withheld{}
		out = le.AppendUint64(append(out, m.Replicas, m.Load, Flag(m.Leaderless, 1)|Flag(m.Expired, 2)|Flag(withholds, 4)|Flag(m.Wills, 8)|byte(m.Ready)<<4), m.Clock)
		if m.Format >= Format3 {
			out = le.AppendUint64(out, uint64(m.Lead))
		}
		if m.Format >= Format5 {
			out = le.AppendUint64(out, m.Skipped)
		}
		if withholds {
			out = m.Withheld.append(out)
		}
		if m.Unasked {
			out = append(out, 1)
		}
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *State) Decode(body []byte) error {
	c := NewCursor(body)
	*m = State{View: c.U64(), Commit: c.Commit(), Credits: c.U32(), PriorityCredits: c.U32(), Lease: c.U32()}
	flags := c.U8()
	m.Serving, m.Primary, m.Pressure, m.Full = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
	m.Format = Format(flags >> 4)
	if c.Len() > 0 {
		m.Replicas, m.Load, flags, m.Clock = c.U8(), c.U8(), c.U8(), c.U64()
		m.Leaderless, m.Expired, m.Wills, m.Ready = flags&1 != 0, flags&2 != 0, flags&8 != 0, Format(flags>>4)
		if m.Format >= Format3 {
			m.Lead = int64(c.U64())
		}
		if m.Format >= Format5 {
			m.Skipped = c.U64()
		}
		if flags&4 != 0 {
			m.Withheld.decode(&c)
		}
		m.Unasked = m.Format >= Format8 && c.Len() > 0 && c.U8() != 0
		if m.Replicas == 0 {
			return fmt.Errorf("%w: a state of a cluster without replicas", ErrMalformed)
		}
	}
	return c.Finish("state")
}

// A Revocation refuses a name's certificates that were issued before a time.
type Revocation struct {
	Key          Key
	IssuedBefore uint64 // Unix nanoseconds
}

// Revoked tells an edge of revocations. They only ever grow, so an edge keeps
// the highest time it has heard for each key. A replica sends all that it
// knows before its first State with Serving set.
//
//	| (key 16 | issued before 8)... |
type Revoked struct{ List []Revocation }

// Append appends the frame.
func (m *Revoked) Append(b []byte) []byte {
	out := Begin(b, TypeRevoked)
	for i := range m.List {
		out = le.AppendUint64(append(out, m.List[i].Key[:]...), m.List[i].IssuedBefore)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Revoked) Decode(body []byte) error {
	c := NewCursor(body)
	m.List = m.List[:0]
	for c.Len() > 0 {
		m.List = append(m.List, Revocation{Key: c.ID(), IssuedBefore: c.U64()})
	}
	return c.Finish("revocations")
}
