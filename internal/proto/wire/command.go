package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
)

// A Key identifies a credential in the client table.
type Key = [16]byte

// KeyOf returns the first half of the SHA-256 of a credential's name.
func KeyOf(name string) Key { return keyOf([]byte(name)) }

func keyOf(name []byte) Key {
	sum := sha256.Sum256(name)
	return Key(sum[:16])
}

// Kind says what a command's body is.
type Kind uint8

// The kinds that an edge may send. Their bodies are the client frames' bodies.
// Kinds from KindBroker on come from the primary, and the broker defines them.
const (
	KindSubmit Kind = iota + 1
	KindClose
	KindPosition
	// KindBarrier, from format 2, has no body and does nothing. Unless its Answer is
	// RetryLater, that answer's Commit is at or above every write that was acknowledged,
	// at any edge, before the command was made. No replica's own word can promise that,
	// since it may have been deposed. The answer's Next, unless it is 0, is at or above the commit number of every such discard.
	KindBarrier
	// KindMQTTExpired, from format 4, asks for an expired MQTT session that has leftovers. The MQTT part of its Answer
	// is an MQTTExpired, or empty if there is none. Its body is empty, or an earlier answer's, whose positions have been deleted.
	KindMQTTExpired

	KindBroker Kind = 32
)

// A Command is one message in the log, with what the edge knows of its sender.
// An entry's body is commands, back to back, in either of two layouts. The second
// is used if Heard is set, which it may be from format 2 on. Its fourth byte is never zero.
//
//	| body length 4 | kind 1 | flags 1: priority 1 | denied 2 | key 16 | name length 1 | name | body |
//
//	| body length 3 | kind 1 | flags 1: priority 1, gateway 2, denied 4, packed 8 | denied 2, if flagged |
//	| heard, a varint | key 16, unless packed | name length 1 | name | body |
type Command struct {
	Kind     Kind
	Priority bool   // the credential may use the slots kept for control traffic
	Gateway  bool   // the credential is a gateway's; only with Heard
	Packed   bool   // see Pack, PackAdvance, DecodeSubmit and FillKey
	Denied   uint16 // bit i: the credential has no right to the topic of write i
	// Heard is a commit number. When the command reached its edge, that edge had
	// checked it against every revocation through here, and nothing that was
	// committed later can have been known to its sender. 0 means not said.
	Heard Commit
	Key   Key
	Name  []byte
	Body  []byte
}

const (
	commandPriority = 1 << iota
	commandGateway
	commandDenied
	commandPacked
)

// Size returns the bytes that Append adds.
func (m *Command) Size() int {
	size := 25 + len(m.Name) + len(m.Body)
	if m.Heard != 0 {
		size += (bits.Len64(uint64(m.Heard))+6)/7 - 3 + int(Flag(m.Denied != 0, 2)) - int(Flag(m.Packed, 16))
	}
	return size
}

// Append appends the command.
func (m *Command) Append(b []byte) []byte {
	if m.Heard == 0 {
		b = append(le.AppendUint32(b, uint32(len(m.Body))), byte(m.Kind), Flag(m.Priority, commandPriority))
		b = le.AppendUint16(b, m.Denied)
	} else {
		b = le.AppendUint32(b, uint32(len(m.Body))|uint32(m.Kind)<<24)
		b = append(b, Flag(m.Priority, commandPriority)|Flag(m.Gateway, commandGateway)|Flag(m.Denied != 0, commandDenied)|Flag(m.Packed, commandPacked))
		if m.Denied != 0 {
			b = le.AppendUint16(b, m.Denied)
		}
		b = binary.AppendUvarint(b, uint64(m.Heard))
	}
	if !m.Packed {
		b = append(b, m.Key[:]...)
	}
	return append(AppendText(b, m.Name), m.Body...)
}

// Next reads the first command of commands and returns what follows it.
func (m *Command) Next(commands []byte) (rest []byte, err error) {
	c := NewCursor(commands)
	size := c.U32()
	m.Kind, m.Packed = Kind(size>>24), false
	if m.Kind == 0 {
		m.Kind, m.Priority, m.Gateway, m.Denied, m.Heard = Kind(c.U8()), c.U8()&commandPriority != 0, false, c.U16(), 0
	} else {
		flags := c.U8()
		m.Priority, m.Gateway, m.Packed, m.Denied = flags&commandPriority != 0, flags&commandGateway != 0, flags&commandPacked != 0, 0
		if flags&commandDenied != 0 {
			m.Denied = c.U16()
		}
		m.Heard = Commit(c.Varint())
	}
	m.Key = (Key{})
	if !m.Packed {
		m.Key = c.ID()
	}
	m.Name, m.Body = c.Text(), c.Bytes(int(size&(1<<24-1)))
	return c.Rest(), c.Finish("command")
}

// A Survey is what a primary must know of commands before it logs them.
type Survey struct {
	Numbers   int    // the commit numbers that they use: Submit.Numbers for a submit, and one for any other
	Format    Format // the lowest that understands them all
	Deadlines bool   // some write has one
}

// SurveyCommands checks the shape of an edge's commands.
func SurveyCommands(commands []byte) (s Survey, err error) {
	var cmd Command
	var writes [MaxWindow]Write
	submit := Submit{Writes: writes[:0]}
	for len(commands) > 0 {
		if commands, err = cmd.Next(commands); err != nil {
			return Survey{}, err
		}
		used := 1
		switch cmd.Kind {
		case KindSubmit:
			err = cmd.DecodeSubmit(&submit)
			used, s.Format = submit.Numbers(), max(s.Format, submit.Format())
			for i := range submit.Writes {
				s.Deadlines = s.Deadlines || submit.Writes[i].Deadline != 0
			}
		case KindClose:
			err = new(Close).Decode(cmd.Body)
		case KindPosition:
			var p Position
			err = cmd.DecodePosition(&p)
			if s.Format = max(s.Format, p.Format()); cmd.Packed {
				s.Format = max(s.Format, Format5)
			}
		case KindBarrier:
			err = new(NewCursor(cmd.Body)).Finish("barrier")
		case KindMQTTExpired:
			s.Format = max(s.Format, Format4)
			if len(cmd.Body) > 0 {
				err = new(MQTTExpired).Decode(cmd.Body)
			}
		case KindFleet:
			var m FleetRequest
			err = m.Decode(cmd.Body)
			used, s.Format = m.Numbers(), max(s.Format, Format5)
		case KindKafka:
			var m KafkaRequest
			err = m.Decode(cmd.Body)
			s.Format = max(s.Format, m.Format())
		case KindMQTTLease:
			s.Format, err = max(s.Format, Format5), new(MQTTRenewal).Decode(cmd.Body)
		case KindHandOver, KindMQTTPositions, KindMQTTRetained:
			s.Format = max(s.Format, Format5)
		default:
			err = fmt.Errorf("%w: an edge cannot send command kind %d", ErrMalformed, cmd.Kind)
		}
		if err != nil {
			return Survey{}, err
		}
		s.Numbers += used
		if cmd.Heard != 0 || cmd.Packed || cmd.Kind > KindPosition {
			s.Format = max(s.Format, Format2)
		}
	}
	return s, nil
}
