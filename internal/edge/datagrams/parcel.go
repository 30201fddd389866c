package datagrams

import (
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Parcel is replies that are yet to be sealed, which needs no lock.
type Parcel struct {
	frames  []byte
	replies []reply
}

type reply struct {
	route      Route
	back       seal.Return
	start, end int // of its frame
	mark       uint16
	hint       bool
	rivalled   bool // see Rivalled
	claim      Claim
	keptFor    time.Duration // see KeptFor
}

// stage adds a reply, with a message or without, if the request has paid for it.
func (p *Parcel) stage(w *way, m wire.Message, claim Claim) (staged bool) {
	r := reply{route: w.route, claim: claim, start: len(p.frames), mark: w.mark}
	if m != nil {
		p.frames = m.Append(p.frames)
	}
	r.end = len(p.frames)
	size := seal.ReplyOverhead + r.end - r.start
	if size <= min(w.credit, seal.MaxDatagram) {
		r.back, staged = w.back.Next()
	}
	if !staged {
		p.frames = p.frames[:r.start]
		return false
	}
	w.credit, p.replies = w.credit-size, append(p.replies, r)
	return true
}

func (d *Desk) stage(k *asker, m wire.Message) {
	w := way{route: k.route, back: k.back, credit: k.credit, mark: d.guard.Mark()}
	if d.parcel.stage(&w, m, d.claim(k, m)) && d.parcel.Len() == 1 {
		d.staged()
	}
	k.back, k.credit = w.back, w.credit
}

func (d *Desk) add(r reply) {
	d.parcel.replies = append(d.parcel.replies, r)
	if len(d.parcel.replies) == 1 {
		d.staged()
	}
}

// Take moves the staged replies into p, whose old contents are dropped.
func (d *Desk) Take(p *Parcel) { d.parcel.moveTo(p) }

func (p *Parcel) moveTo(other *Parcel) {
	*other, *p = *p, Parcel{frames: other.frames[:0], replies: other.replies[:0]}
}

// addAll adds the replies of another parcel.
func (p *Parcel) addAll(other *Parcel) {
	for _, r := range other.replies {
		r.start, r.end = r.start+len(p.frames), r.end+len(p.frames)
		p.replies = append(p.replies, r)
	}
	p.frames = append(p.frames, other.frames...)
}

// Len returns the number of replies.
func (p *Parcel) Len() int { return len(p.replies) }

// KeptFor returns 0 if reply i is to be sent. Otherwise it ends a listener's registration, which
// lasts so long. It is to be kept, and sent only by a later run of the edge, which will lack its keys.
func (p *Parcel) KeptFor(i int) time.Duration { return p.replies[i].keptFor }

// Rivalled reports whether reply i is kept for a registration that an earlier arrival with the same id may have overtaken.
func (p *Parcel) Rivalled(i int) bool { return p.replies[i].rivalled }

// Claim returns that of reply i.
func (p *Parcel) Claim(i int) Claim { return p.replies[i].claim }

// Append appends reply i as a datagram, and returns where it goes.
func (p *Parcel) Append(b []byte, i int, unix uint32, random seal.Random) ([]byte, Route) {
	r := &p.replies[i]
	if r.hint {
		return r.back.AppendHint(b), r.route
	}
	return r.back.AppendReply(b, unix, r.mark, p.frames[r.start:r.end], random), r.route
}
