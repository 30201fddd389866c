package session

import "corvale.example/harrowgate/internal/base/flat"

// What version 2 adds to a snapshot. snapshot.go has the layout.

func (s *slot) encodeTenure(e *flat.Encoder, names *flat.View[name]) {
	e.Bool(s.yielded)
	e.Uint(uint64(s.lastRan))
	if s.name == 0 {
		e.Bytes(nil)
	} else {
		e.Bytes(names.At(s.name).bytes())
	}
}

func (t *Table) decodeTenure(d *flat.Decoder, r flat.Ref, s *slot) {
	s.yielded, s.lastRan = d.Bool(), duration(d)
	if text := d.Bytes("a holder's name", MaxName); len(text) > 0 {
		t.setName(s, text)
	}
	if s.yielded {
		t.slots.SetAside(r)
		t.yielded++
	}
}

func (m *memory) encodeProtection(e *flat.Encoder) {
	if e.Bool(m.protected); m.protected {
		e.Uint(uint64(m.lastUse))
	}
	if e.Bool(m.replies > 0); m.replies > 0 {
		m.last.encode(e)
	}
}

func (t *Table) decodeProtection(d *flat.Decoder, r flat.Ref, m *memory) {
	if m.protected = d.Bool(); m.protected {
		m.lastUse = duration(d)
		t.history.SetAside(r)
		t.protected++
		if credential := t.history.Key(r); t.slots.Find(&credential) != 0 {
			d.Fail("credential %x has a session and a protected receipt", credential)
		}
	}
	if d.Bool() {
		m.replies, m.last = 1, decodeOutcome(d)
	}
}

func (s *Snapshot) encodeEarlier(e *flat.Encoder) {
	e.Uint(uint64(s.earlier.Len()))
	for key, kept := range s.earlier.All() {
		e.Raw(key[:])
		e.Uint(uint64(kept.count))
		for _, o := range kept.outcomes[:kept.count] {
			o.encode(e)
		}
	}
}

func (t *Table) decodeEarlier(d *flat.Decoder) {
	for range d.List("receipts with earlier replies", MaxReceipts) {
		ref, kept := add(d, &t.earlier)
		kept.count = int(d.AtMost("a receipt's earlier replies", MaxWindow-1))
		for i := range kept.count {
			kept.outcomes[i] = decodeOutcome(d)
		}
		if ref == 0 {
			return
		}
		credential := t.earlier.Key(ref)
		r := t.history.Find(&credential)
		if m := t.memoryAt(r); m.replies == 0 || kept.count == 0 || RequestNum(kept.count) >= m.kept[0].watermark {
			d.Fail("credential %x has replies that its receipt does not account for", credential)
			return
		}
		t.history.Edit(r).replies += uint8(kept.count)
	}
}

func (o outcome) encode(e *flat.Encoder) { e.Uints(uint64(o.commit), o.value) }

func decodeOutcome(d *flat.Decoder) outcome { return outcome{Commit(d.Uint()), d.Uint()} }
