package session

import (
	"encoding/binary"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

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

func (m *memory) encodeProtection(e *flat.Encoder, commits *commitCoder, lean bool) {
	e.Uint(uint64(m.protection))
	if m.protection != unprotected {
		e.Uint(uint64(m.lastUse))
	}
	e.Uint(uint64(m.replies))
	if lean && m.replies > 1 {
		e.Bool(m.inRow)
	}
	if m.replies > 0 {
		commits.write(e, uint64(m.last.commit))
		e.Uint(m.last.value)
	}
}

func (t *Table) decodeProtection(d *flat.Decoder, r flat.Ref, m *memory, commits *commitCoder) {
	most := queued
	if t.lean {
		most = timed
	}
	switch m.protection = protection(d.AtMost("a kind of protection", uint64(most))); m.protection {
	case queued:
		m.lastUse = duration(d)
		t.history.SetAside(r)
		t.protected++
	case timed:
		m.lastUse = time.Duration(d.AtMost("the time of a protection", uint64(t.clock)))
		if !t.isTimed(m) {
			d.Fail("a protection has ended")
		}
		t.countTimed(m, +1)
	case unprotected:
	}
	m.replies = uint8(d.AtMost("a receipt's replies", uint64(min(MaxWindow, m.kept[0].watermark))))
	m.inRow = t.lean && m.replies > 1 && d.Bool()
	if m.replies > 0 {
		m.last = outcome{Commit(commits.read(d)), d.Uint()}
	}
}

func (s *Snapshot) encodeEarlier(e *flat.Encoder) {
	e.Uint(uint64(s.earlier.Len()))
	for key, p := range s.earlier.All() {
		e.Uints(binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:]))
		e.Bytes(p.bytes())
	}
}

func (t *Table) decodeEarlier(d *flat.Decoder) {
	for range d.List("pieces of replies", MaxReceipts*maxPieces) {
		id := ID(d.AtMost("a session number", uint64(t.commit)))
		key := pieceKey(id, int(d.AtMost("a piece's place", maxPieces-1)))
		if t.earlier.Find(&key) != 0 {
			d.Fail("replies of session %d appear twice", id)
			return
		}
		_, p := t.earlier.Add(&key)
		p.length = uint8(d.AtMost("a piece's length", pieceBytes))
		d.Raw(p.bytes())
	}
}
