package wire

import (
	"crypto/sha256"
	"fmt"
)

// A Key identifies a credential in the client table.
type Key = [16]byte

// KeyOf returns the first half of the SHA-256 of a credential's name.
func KeyOf(name string) Key {
	sum := sha256.Sum256([]byte(name))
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
	KindBarrier // from format 2; it has no body

	KindBroker Kind = 32
)

// A Command is one message in the log, with what the edge knows of its sender.
// An entry's body is commands, back to back.
//
//	| body length 4 | kind 1 | flags 1: priority 1 | denied 2 | key 16 | name length 1 | name | body |
type Command struct {
	Kind     Kind
	Priority bool   // the credential may use the slots kept for control traffic
	Denied   uint16 // bit i: the credential has no right to the topic of write i
	Key      Key
	Name     []byte
	Body     []byte
}

// Size returns the bytes that Append adds.
func (m *Command) Size() int { return 25 + len(m.Name) + len(m.Body) }

// Append appends the command.
func (m *Command) Append(b []byte) []byte {
	b = append(le.AppendUint32(b, uint32(len(m.Body))), byte(m.Kind), Flag(m.Priority, 1))
	b = append(le.AppendUint16(b, m.Denied), m.Key[:]...)
	return append(AppendText(b, m.Name), m.Body...)
}

// Next reads the first command of commands and returns what follows it.
func (m *Command) Next(commands []byte) (rest []byte, err error) {
	c := NewCursor(commands)
	size := c.U32()
	m.Kind, m.Priority, m.Denied, m.Key = Kind(c.U8()), c.U8()&1 != 0, c.U16(), c.ID()
	m.Name, m.Body = c.Text(), c.Bytes(int(size))
	return c.Rest(), c.Finish("command")
}

// CheckCommands checks the shape of an edge's commands and returns how many
// commit numbers they use: Submit.Numbers for a submit, and one for any other.
func CheckCommands(commands []byte) (numbers int, err error) {
	var cmd Command
	var writes [MaxWindow]Write
	submit := Submit{Writes: writes[:0]}
	for len(commands) > 0 {
		if commands, err = cmd.Next(commands); err != nil {
			return 0, err
		}
		used := 1
		switch cmd.Kind {
		case KindSubmit:
			err = submit.Decode(cmd.Body)
			used = submit.Numbers()
		case KindClose:
			err = new(Close).Decode(cmd.Body)
		case KindPosition:
			err = new(Position).Decode(cmd.Body)
		case KindBarrier:
			err = new(NewCursor(cmd.Body)).Finish("barrier")
		default:
			err = fmt.Errorf("%w: an edge cannot send command kind %d", ErrMalformed, cmd.Kind)
		}
		if err != nil {
			return 0, err
		}
		numbers += used
	}
	return numbers, nil
}
