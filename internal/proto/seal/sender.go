package seal

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// A request is waited for until it is waitFor old, or maxWaiting are newer.
	waitFor    = Window * time.Second
	maxWaiting = 64
	// skewSlack is how far off the clock may seem before it is corrected: a
	// reply's time is old when it arrives.
	skewSlack = Window / 6
)

// A Clock is the gateway's two clocks at one moment.
type Clock struct {
	Now  time.Duration // it never goes back
	Unix uint32        // it may be wrong by any amount
}

// A Sender is the gateway's side. It seals requests, and accepts each reply at
// most once, and only to a request that it is waiting for.
type Sender struct {
	pass Pass
	*ciphers
	random   Random
	marks    []uint16  // by edge; 0 until known
	waiting  []waiting // oldest first
	standing []waiting // see Stand
	// The edges' time was known, or first guessed, to be time at timeAt.
	time   uint32
	timeAt time.Duration
}

type waiting struct {
	echo   uint64
	sentAt time.Duration
	edge   int32
	seen   uint16 // a bit for each reply's count, and hinted
	submit bool
}

const hinted = 1 << MaxReplies

// NewSender returns a sender to so many edges.
func NewSender(pass Pass, edges int, random Random) *Sender {
	return &Sender{pass: pass, ciphers: pass.Keys.expand(), random: random, marks: make([]uint16, edges)}
}

// Pass returns the pass, with the latest skew.
func (s *Sender) Pass() *Pass { return &s.pass }

// Met notes an edge's mark, as its Ticket frame gave it.
func (s *Sender) Met(edge int, mark uint16) { s.marks[edge] = mark }

// Until returns how long it is until a time of the edges' clock.
func (s *Sender) Until(clock Clock, t uint32) time.Duration {
	return time.Duration(int32(t-clock.Unix-s.pass.Skew)) * time.Second
}

// Time estimates the edges' clock. It does not follow a wall clock that jumps ahead,
// since a request dated in the future could be withheld until then. After a
// suspension it is therefore behind, which costs one round trip.
func (s *Sender) Time(clock Clock) uint32 {
	wall := clock.Unix + s.pass.Skew
	if s.time == 0 {
		s.time, s.timeAt = wall, clock.Now
	}
	if steady := s.time + uint32((clock.Now-s.timeAt)/time.Second); int32(wall-steady) > skewSlack {
		return steady + skewSlack
	}
	return wall
}

// Seal appends a request that carries one frame, of at most Pass.MaxFrame bytes.
func (s *Sender) Seal(b []byte, clock Clock, edge int, frame []byte) []byte {
	out := append(le.AppendUint16(append(b, kindRequest), uint16(len(s.pass.Ticket))), s.pass.Ticket...)
	out, plain := appendNonce(out, s.random)
	out = le.AppendUint16(le.AppendUint32(out, s.Time(clock)), s.marks[edge])
	out = encrypt(s.request, append(out, frame...), len(b), plain)

	old := max(0, len(s.waiting)+1-maxWaiting)
	for old < len(s.waiting) && clock.Now-s.waiting[old].sentAt > waitFor {
		old++
	}
	submit := len(frame) >= wire.HeaderSize && (wire.Frame(frame).Type() == wire.TypeSubmit || wire.Frame(frame).Type() == wire.TypePiece)
	s.waiting = append(slices.Delete(s.waiting, 0, old), waiting{echo: le.Uint64(out[plain-nonceSize:]), sentAt: clock.Now, edge: int32(edge), submit: submit})
	return out
}

// Stand has the sender accept replies to its last request for any length of time, in place of
// the request that had this slot. That is only for replies whose lateness can do no harm.
func (s *Sender) Stand(slot int) {
	s.standing = append(s.standing, make([]waiting, max(0, slot+1-len(s.standing)))...)
	last := len(s.waiting) - 1
	s.standing[slot], s.waiting = s.waiting[last], s.waiting[:last]
}

// find returns the request that has an echo, and its slot or -1.
func (s *Sender) find(now time.Duration, echo uint64) (_ *waiting, slot int) {
	for i := len(s.waiting) - 1; i >= 0; i-- {
		if w := &s.waiting[i]; w.echo == echo && now-w.sentAt <= waitFor {
			return w, -1
		}
	}
	if slot = slices.IndexFunc(s.standing, func(w waiting) bool { return w.echo == echo }); slot < 0 || echo == 0 {
		return nil, -1
	}
	return &s.standing[slot], slot
}

// Kind is what a datagram turned out to be.
type Kind uint8

// The kinds.
const (
	Ignored  Kind = iota // forged, repeated, or not waited for
	Answered             // it carries a frame
	Again                // the request had the wrong time or mark, which are now put right
	Hint                 // the ticket may be dead; anybody on the path could have sent this
)

// A Reply is a datagram that a gateway has opened.
type Reply struct {
	Kind   Kind
	Edge   int           // to which the request went
	SentAt time.Duration // and when
	Slot   int           // that the request has by Sender.Stand, or -1
	Frame  wire.Frame    // it lies in the datagram
	Submit bool          // it is the first reply to a Submit, or to a piece of one
}

// Open decrypts a datagram in place.
func (s *Sender) Open(clock Clock, datagram []byte) Reply {
	if len(datagram) < hintSize {
		return Reply{}
	}
	w, slot := s.find(clock.Now, le.Uint64(datagram[1:]))
	if w == nil {
		return Reply{}
	}
	r := Reply{Edge: int(w.edge), SentAt: w.sentAt, Slot: slot, Submit: w.submit && w.seen == 0}
	if datagram[0] == kindHint && len(datagram) == hintSize && w.seen == 0 {
		w.seen, r.Kind = hinted, Hint
		return r
	}
	if datagram[0] != kindReply || len(datagram) < ReplyOverhead {
		return Reply{}
	}
	text, genuine := decrypt(s.reply, datagram, hintSize+nonceSize)
	c := wire.NewCursor(text)
	edgeTime, mark, count := c.U32(), c.U16(), c.U8()
	if !genuine || count >= MaxReplies || w.seen&(1<<count) != 0 {
		return Reply{}
	}
	w.seen |= 1 << count
	s.marks[w.edge], s.time, s.timeAt = mark, edgeTime, clock.Now
	if c.Len() == 0 {
		s.pass.Skew, r.Kind = edgeTime-clock.Unix, Again
		return r
	}
	if off := int32(edgeTime - clock.Unix - s.pass.Skew); off > skewSlack || off < -skewSlack {
		s.pass.Skew = edgeTime - clock.Unix
	}
	r.Frame = wholeFrame(c.Rest())
	if r.Frame != nil {
		r.Kind = Answered
	}
	return r
}
