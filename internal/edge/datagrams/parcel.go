package datagrams

import (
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
}

// stage adds a reply, with a message or without, if the request has paid for it.
func (d *Desk) stage(k *asker, m wire.Message) {
	p := &d.parcel
	r := reply{route: k.route, start: len(p.frames), mark: d.guard.Mark()}
	if m != nil {
		p.frames = m.Append(p.frames)
	}
	r.end = len(p.frames)
	size, allowed := seal.ReplyOverhead+r.end-r.start, false
	if size <= min(k.credit, seal.MaxDatagram) {
		r.back, allowed = k.back.Next()
	}
	if !allowed {
		p.frames = p.frames[:r.start]
		return
	}
	k.credit -= size
	d.add(r)
}

func (d *Desk) add(r reply) {
	d.parcel.replies = append(d.parcel.replies, r)
	if len(d.parcel.replies) == 1 {
		d.staged()
	}
}

// Take moves the staged replies into p, whose old contents are dropped.
func (d *Desk) Take(p *Parcel) {
	*p, d.parcel = d.parcel, Parcel{frames: p.frames[:0], replies: p.replies[:0]}
}

// Len returns the number of replies.
func (p *Parcel) Len() int { return len(p.replies) }

// Append appends reply i as a datagram, and returns where it goes.
func (p *Parcel) Append(b []byte, i int, unix uint32, random seal.Random) ([]byte, Route) {
	r := &p.replies[i]
	if r.hint {
		return r.back.AppendHint(b), r.route
	}
	return r.back.AppendReply(b, unix, r.mark, p.frames[r.start:r.end], random), r.route
}
