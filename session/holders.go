package session

import (
	"iter"
	"time"
)

// MaxName is the most bytes of a holder's name that the table keeps.
const MaxName = 128

type name struct {
	length uint8
	text   [MaxName]byte
}

func (n *name) bytes() []byte { return n.text[:n.length] }

// NameHolder gives a name, for Holders, to the credential's session if that has
// a lease and no name yet. Names are replicated state.
func (t *Table) NameHolder(credential Key, text []byte) {
	if !t.upgraded || len(text) == 0 {
		return
	}
	if r := t.slots.Find(&credential); r != 0 && t.slots.At(r).name == 0 && !t.slots.At(r).yielded {
		t.setName(t.slots.Edit(r), text)
	}
}

func (t *Table) setName(s *slot, text []byte) {
	s.name = t.names.Alloc()
	n := t.names.Edit(s.name)
	n.length = uint8(copy(n.text[:], text))
}

// A Holder is a session with a lease.
type Holder struct {
	Credential Key
	Name       string // empty if NameHolder has not been called for it
	Session    ID
	Watermark  RequestNum
	Silent     time.Duration // since its lease was last renewed
	Idle       time.Duration // since it opened or last ran a request
	Lapsed     bool
}

// Holders captures the sessions that have leases, the longest silent first. The
// capture is cheap, and any goroutine may range over it, once.
func (t *Table) Holders() iter.Seq[Holder] {
	h, slots, names := t.header, t.slots.Freeze(), t.names.Freeze()
	return func(yield func(Holder) bool) {
		defer slots.Release()
		defer names.Release()
		for key, s := range slots.All() {
			holder := Holder{
				Credential: *key, Session: s.id, Watermark: s.watermark, Silent: h.clock - s.lastUse,
				Idle: h.clock - s.lastUse, Lapsed: h.clock-s.lastUse >= h.limits.Lease,
			}
			if h.upgraded {
				holder.Idle = max(holder.Silent, h.clock-max(s.lastRan, h.upgradedAt))
			}
			if s.name != 0 {
				holder.Name = string(names.At(s.name).bytes())
			}
			if s.yielded || !yield(holder) {
				return
			}
		}
	}
}
