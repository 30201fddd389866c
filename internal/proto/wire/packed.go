package wire

import (
	"encoding/binary"
	"fmt"

	"corvale.example/harrowgate/internal/base/flat"
)

// From format 2 on the log holds a submit packed, since nearly every write brings
// its own registration. Numbers without a size are LEB128 varints. Since and the
// session are signed distances below the command's Heard.
//
//	| 8 * count + flags 1: registers 1, finished 2, first is one 4 | session, or registration | [first] | writes |
//	registration: | nonce 16 | since | window byte 1 | [finished 4] |
//	write:        | checksum 8 | topic length 1 | topic | 4 * payload length + optional fields |
//	              | [tag] | [deadline] | payload |
//
// The last payload runs to the end, and its length is given as 0. Finished is
// abridged: the table only compares it with the credential's own last nonce.
const (
	packedRegisters = 1 << iota
	packedFinished
	packedFirstIsOne
	packedCountShift = iota

	// A submit with an MQTT part begins | packedMQTT | length | part |. No count gives that byte.
	packedMQTT = 0xff
	// A submit in which a write has Extras has this byte before its count, and after any MQTT part.
	// Each write's lengths are then multiplied by 8, and 4 is added if extras follow its deadline.
	packedExtras = 0xfe
)

// Pack makes the command a packed s. Heard must be set. The body is appended to b.
func (m *Command) Pack(s *Submit, b []byte) {
	if s.MQTT != nil {
		b = append(binary.AppendUvarint(append(b, packedMQTT), uint64(len(s.MQTT))), s.MQTT...)
	}
	shift := 2
	if s.hasExtras() {
		b, shift = append(b, packedExtras), 3
	}
	finished := flat.Abridge(&s.Finished)
	flags := Flag(s.Session == 0, packedRegisters) | Flag(finished != Nonce{}, packedFinished) | Flag(s.First == 1, packedFirstIsOne)
	b = append(b, flags|byte(len(s.Writes))<<packedCountShift)
	if s.Session != 0 {
		b = binary.AppendVarint(b, int64(m.Heard-Commit(s.Session)))
	} else {
		b = append(binary.AppendVarint(append(b, s.Nonce[:]...), int64(m.Heard-s.Since)), s.windowByte())
		if flags&packedFinished != 0 {
			b = append(b, finished[:flat.AbridgedSize]...)
		}
	}
	if s.First != 1 {
		b = binary.AppendUvarint(b, uint64(s.First))
	}
	for i := range s.Writes {
		w, size := &s.Writes[i], 0
		if i < len(s.Writes)-1 {
			size = len(w.Payload)
		}
		b = binary.AppendUvarint(AppendText(le.AppendUint64(b, w.Checksum), w.Topic), uint64(size)<<shift|uint64(w.optional()|Flag(w.HasExtras(), 4)))
		if w.Tag != 0 {
			b = binary.AppendUvarint(b, w.Tag)
		}
		if w.Deadline != 0 {
			b = binary.AppendUvarint(b, w.Deadline)
		}
		if w.HasExtras() {
			b = w.appendPacked(b)
		}
		b = append(b, w.Payload...)
	}
	m.Kind, m.Packed, m.Body = KindSubmit, true, b
}

// DecodeSubmit reads the body of a command of KindSubmit, packed or not.
func (m *Command) DecodeSubmit(s *Submit) error {
	if !m.Packed {
		return s.Decode(m.Body)
	}
	c := NewCursor(m.Body)
	below := func() Commit {
		v := c.Varint()
		return m.Heard - Commit(v>>1^-(v&1))
	}
	flags := c.U8()
	*s = Submit{First: 1, Writes: s.Writes[:0]}
	if flags == packedMQTT {
		s.MQTT = c.Bytes(int(min(c.Varint(), MaxFrame)))
		flags = c.U8()
	}
	extras := flags == packedExtras
	if extras {
		flags = c.U8()
	}
	if flags&packedRegisters == 0 {
		s.Session = SessionID(below())
	} else {
		s.Nonce, s.Since = c.ID(), below()
		s.setWindowByte(c.U8())
		if flags&packedFinished != 0 {
			copy(s.Finished[:], c.Bytes(flat.AbridgedSize))
		}
	}
	if flags&packedFirstIsOne == 0 {
		s.First = RequestNum(c.Varint())
	}
	count := int(flags >> packedCountShift)
	if count > MaxWindow {
		return fmt.Errorf("%w: %d writes in one submit, and the limit is %d", ErrMalformed, count, MaxWindow)
	}
	for ; count > 0; count-- {
		s.Writes = append(s.Writes, Write{})
		w := &s.Writes[len(s.Writes)-1]
		w.Checksum, w.Topic = c.U64(), c.Text()
		size := c.Varint()
		if size&writeTag != 0 {
			w.Tag = c.Varint()
		}
		if size&writeDeadline != 0 {
			w.Deadline = c.Varint()
		}
		if size >>= 2; extras {
			if size&1 != 0 {
				w.Extras = c.packedExtras()
			}
			size >>= 1
		}
		if count == 1 {
			size = uint64(c.Len())
		}
		if size > MaxPayload {
			return fmt.Errorf("%w: a payload of %d bytes, and the limit is %d", ErrTooLarge, size, MaxPayload)
		}
		w.Payload = c.Bytes(int(size))
	}
	if err := c.Finish("submit"); err != nil {
		return err
	}
	return s.checkShape()
}

// FillKey sets Key, which Next leaves zero for a packed command. It costs a hash,
// which those who only read records do not need.
func (m *Command) FillKey() {
	if m.Packed {
		m.Key = keyOf(m.Name)
	}
}
