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
	e.Uint(uint64(m.protection) | uint64(m.marks&^inRow)<<protectionBits)
	if m.protection != unprotected {
		e.Uint(uint64(m.lastUse))
	}
	if m.encodeReplies(e, commits, lean); m.marks&emptyAwaited != 0 {
		nonce, _ := m.awaitedNonce()
		e.Raw(nonce[:])
	}
}

const protectionBits = 2

func (k *keptReplies) encodeReplies(e *flat.Encoder, commits *commitCoder, lean bool) {
	e.Uint(uint64(k.replies))
	if lean && k.replies > 1 {
		e.Bool(k.marks&inRow != 0)
	}
	if k.replies > 0 {
		commits.write(e, uint64(k.last.commit))
		e.Uint(k.last.value)
	}
}

func (k *keptReplies) decodeReplies(d *flat.Decoder, commits *commitCoder, lean bool, watermark RequestNum) {
	k.replies = uint8(d.AtMost("a receipt's replies", uint64(min(MaxWindow, watermark))))
	k.marks |= inRow.when(lean && k.replies > 1 && d.Bool())
	if k.replies > 0 {
		k.last = outcome{Commit(commits.read(d)), d.Uint()}
	}
}

func (t *Table) decodeProtection(d *flat.Decoder, r flat.Ref, m *memory, commits *commitCoder) {
	most := uint64(queued)
	if t.exact {
		most = uint64(outran|finishedWith)<<protectionBits | uint64(timed)
	} else if t.lean {
		most = uint64(timed)
	}
	field := d.AtMost("a kind of protection", most)
	switch m.protection, m.marks = protection(field%(1<<protectionBits)), marks(field>>protectionBits)&^inRow; m.protection {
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
	default:
		d.Fail("protection %d is not known", m.protection)
	}
	if m.decodeReplies(d, commits, t.lean, m.kept[0].watermark); m.marks&emptyAwaited != 0 {
		if m.replies > 0 {
			d.Fail("a credential has replies beside an awaited session")
		}
		m.noteEmpty(new(d.Key()), true)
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
