package vsr

import (
	"fmt"
	"slices"
)

// One lost packet can hold up an edge's copies to a backup for 200 ms. Fetching whole entries is so dear
// that a backup does it late and seldom. So it first asks the primary for just the copies that it lacks.

const (
	// A copy is late once its outline has waited for one part in latePart of a heartbeat.
	latePart = 5
	// A backup asks for at most one copy in askOneIn, or for mostAsked in a row. If more are
	// late its own link is probably full, and asking would add to that.
	askOneIn  = 8
	mostAsked = 512
)

// Lacks asks the primary for another Outline of an entry, with the parts whose copies have not come.
// It is sent from format 5 on.
type Lacks struct {
	control
	View  View
	Op    Op
	Relay uint64 // of the first outline
	IDs   []uint64
}

func (m *Lacks) fields(c *codec) {
	number(c, &m.View)
	number(c, &m.Op)
	number(c, &m.Relay)
	count := int64(len(m.IDs))
	number(c, &count)
	if c.parts == nil && count != 0 {
		if count < 0 || count > mostAsked {
			c.err = fmt.Errorf("a backup asks for %d copies, and the limit is %d", count, mostAsked)
			return
		}
		m.IDs = make([]uint64, count)
	}
	for i := range m.IDs {
		number(c, &m.IDs[i])
	}
}

// askForLateCopies asks once for each outline that has waited, while a commit may depend on it.
func (r *Replica) askForLateCopies() {
	b := &r.backup
	for i := range b.outlines {
		m := &b.outlines[i]
		if m.asked || m.Op <= b.commit || r.now-m.arrived < r.cfg.Heartbeat/latePart {
			continue
		}
		m.asked = true
		ask := &Lacks{View: m.View, Op: m.Op, Relay: m.Relay}
		for _, g := range m.Gaps {
			if r.copies.byID[g.ID] == nil {
				ask.IDs = append(ask.IDs, g.ID)
			}
		}
		if debt := b.askingDebt + askOneIn*len(ask.IDs); debt <= askOneIn*mostAsked {
			b.askingDebt, m.arrived = debt, r.now // the whole entry is fetched only if this fails
			r.host.Send(r.cfg.primaryOf(m.View), ask)
		}
	}
}

func (r *Replica) onLacks(from int, m *Lacks) {
	if r.mode != leading || m.View != r.meta.View || !r.log.holds(m.Op) {
		return
	}
	s := r.log.at(m.Op)
	copied, proof := r.listCopied(s)
	if len(copied) == 0 {
		return // it has committed, so the backup is in no hurry
	}
	copied = slices.DeleteFunc(copied, func(c Copied) bool { return slices.Contains(m.IDs, c.ID) })
	again := r.outline(&s.Entry, copied, from, proof)
	again.Relay = m.Relay
	r.host.Send(from, again)
}
