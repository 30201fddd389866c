package fleet

import (
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/wire"
)

// tap checks what can be seen only on a device's link, since the client keeps it to itself:
// that repeated replies agree, and that no session is taken from the device while it is active.
type tap struct {
	shard   *Shard
	id      scenario.ID
	log     int           // its replication group
	rivalAt time.Duration // from then on another client has its credential, and may take its slot
	lease   time.Duration // as in the latest greeting
	recent  audit.RecentReplies
	tenancy audit.Tenancy
	pieces  *wire.Assembly // the client sends a frame's pieces in a row
}

func newTap(shard *Shard, d *scenario.Device) *tap { return new(tap).become(shard, d) }

func (t *tap) become(shard *Shard, d *scenario.Device) *tap {
	*t = tap{shard: shard, id: d.ID, rivalAt: record.Forever}
	t.log = shard.logOf(d.ID)
	if shard.swarm != nil { // a gateway that holds a ticket may never be greeted
		t.lease = time.Duration(shard.swarm.mint.greetings[t.log].Lease) * time.Millisecond
	}
	rival := slices.IndexFunc(d.Occurrences, func(o scenario.Occurrence) bool {
		return o.Action == scenario.Clone || o.Action == scenario.Reregister
	})
	if d.ID.Copy() > 0 {
		t.rivalAt = 0
	} else if rival >= 0 {
		t.rivalAt = scenario.Seconds(d.Occurrences[rival].Begin)
	}
	return t
}

// A decoded is room for a frame's writes or replies, which would otherwise be allocated for each.
type decoded struct {
	submit wire.Submit
	answer wire.Answer
}

var decodeds = sync.Pool{New: func() any { return new(decoded) }}

// see takes a frame from either end. The client reports one that is malformed.
func (t *tap) see(frame []byte) {
	room := decodeds.Get().(*decoded)
	defer decodeds.Put(room)
	switch f := wire.Frame(frame); f.Type() {
	case wire.TypeGreeting:
		var m wire.Greeting
		if m.Decode(f.Body()) == nil {
			t.lease = time.Duration(m.Lease) * time.Millisecond
		}
	case wire.TypeSubmit:
		if room.submit.Decode(f.Body()) == nil {
			t.submitted(&room.submit)
		}
	case wire.TypePiece:
		t.seePiece(f)
	case wire.TypeClose:
		var m wire.Close
		if m.Decode(f.Body()) == nil {
			t.tenancy.Closing(uint64(m.Session))
		}
	case wire.TypeAnswer:
		if room.answer.Decode(f.Body()) == nil {
			t.answered(&room.answer)
		}
	default:
	}
}

func (t *tap) seePiece(f wire.Frame) {
	var p wire.Piece
	if p.Decode(f.Body()) != nil {
		return
	}
	if t.pieces == nil || !t.pieces.Has(&p) {
		t.pieces = new(wire.NewAssembly(&p))
	}
	t.pieces.Add(&p)
	if whole, _ := t.pieces.Submit(); whole != nil {
		t.pieces = nil
		t.see(whole)
	}
}

func (t *tap) submitted(m *wire.Submit) {
	now := t.shard.now()
	if m.Session == 0 {
		t.tenancy.Registering(now, m.Nonce, m.Tenure != wire.Lease)
	}
	if len(m.Writes) > 0 {
		t.tenancy.Sending(now, uint64(m.First+wire.RequestNum(len(m.Writes))-1))
	}
}

func (t *tap) answered(a *wire.Answer) {
	session := a.Session
	switch a.Result {
	case wire.Registered, wire.OK:
		if !t.tenancy.Granted(a.Nonce, uint64(a.Session), a.Yielded || a.Ended) {
			t.shard.meter.violation(audit.ActiveEvicted, "session %d of %s was denied the lease that it had, or had asked for", a.Session, t.shard.s.Name(t.id))
		}
	case wire.SessionEnded, wire.Stale:
		session = a.Receipt.Session // whose kept replies follow
		t.ended(a)
	default:
	}
	var newest uint64
	for i, r := range a.Replies {
		if r.Result != wire.Applied && r.Result != wire.Replayed && r.Result != wire.AlreadyApplied {
			continue
		}
		newest = max(newest, uint64(r.Commit))
		reply := audit.Reply{Commit: uint64(r.Commit), Offset: r.Offset, Session: uint64(session), Request: uint64(a.First + wire.RequestNum(i))}
		t.tenancy.Ran(reply.Session, reply.Request)
		if !t.recent.Agrees(reply) {
			t.shard.meter.violation(audit.RepliesDiffer, "request %d of session %d, %s", reply.Request, reply.Session, t.shard.s.Name(t.id))
		}
	}
	t.shard.meter.committed(&t.shard.clock, t.log, newest)
}

func (t *tap) ended(a *wire.Answer) {
	now := t.shard.now()
	idle, lost := t.tenancy.Ended(now, uint64(a.Session), a.Nonce)
	if !lost || now >= t.rivalAt {
		return
	}
	t.shard.meter.addTraffic(record.Traffic{EndsChecked: 1})
	if audit.WasActive(idle, t.lease) {
		t.shard.meter.violation(audit.ActiveEvicted, "%s at %.1f s, idle for at most %v of a %v lease",
			t.shard.s.Name(t.id), now.Seconds(), idle.Round(time.Millisecond), t.lease)
	}
}
