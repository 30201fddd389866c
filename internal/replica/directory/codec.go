package directory

import (
	"encoding/binary"
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

var le = binary.LittleEndian

// Append appends a fact, without its Commit.
//
//	| era 4 | stamp 8 | key's length 1 | key | value's length 2 | value |
func (f Fact) Append(b []byte) []byte {
	return appendPair(le.AppendUint64(le.AppendUint32(b, f.Era), f.Stamp), f.Key, f.Value)
}

func appendPair(b []byte, key, value string) []byte {
	return append(le.AppendUint16(wire.AppendText(b, key), uint16(len(value))), value...)
}

func readPair(c *wire.Cursor) (key, value string) {
	key = string(c.Text())
	return key, string(c.Bytes(int(c.U16())))
}

func readFact(c *wire.Cursor) (f Fact) {
	f.Era, f.Stamp = c.U32(), c.U64()
	f.Key, f.Value = readPair(c)
	return f
}

// DecodeFact reads what Fact.Append wrote.
func DecodeFact(b []byte) (Fact, error) {
	c := wire.NewCursor(b)
	f := readFact(&c)
	if err := c.Finish("fact"); err != nil {
		return f, err
	}
	return f, f.Validate()
}

// AppendChanges appends the changes of one decision.
//
//	| verb 1 | key's length 1 | key | value's length 2 | value | ...
func AppendChanges(b []byte, changes []Change) []byte {
	for _, c := range changes {
		b = appendPair(append(b, byte(c.Verb)), c.Key, c.Value)
	}
	return b
}

// DecodeChanges reads what AppendChanges wrote. A change that retires a key must be alone.
func DecodeChanges(b []byte) (changes []Change, err error) {
	c := wire.NewCursor(b)
	for c.Len() > 0 && !c.Short() && len(changes) < MaxChanges {
		change := Change{Verb: Verb(c.U8())}
		change.Key, change.Value = readPair(&c)
		changes = append(changes, change)
	}
	for _, change := range changes {
		if change.Verb < Set || change.Verb > Retire || change.Verb == Retire && len(changes) > 1 {
			return nil, fmt.Errorf("%w: a change with verb %d, among %d", wire.ErrMalformed, change.Verb, len(changes))
		}
	}
	return changes, c.Finish("changes to the directory")
}

// A Message goes from one group's primary to another's. It is a question or its answer.
//
//	| answer 1 | from 1 | to 1 | asker 8 | sum 8 | term 8 | through 8 | splits 1 | has map 1 | [map] |
//	| more 1 | facts 2 | fact... | key 16, issued before 8 ... |
type Message struct {
	Answer   bool
	From, To int    // groups
	Asker    uint64 // the term of the primary that asks
	Sum      uint64 // in a question: the checksum of all that the asker has

	// Place is, in a question, how far the asker has taken the other group's log.
	// In an answer it is how far the asker will have, once it has logged the answer.
	Place Place
	More  bool // the answer is only a page

	// Splits is, in a question, how many the asker knows of. Map is, in an answer, a later map of groups, or nil.
	Splits int
	Map    *wire.Map

	Facts       []Fact
	Revocations []wire.Revocation
}

// A Place is a commit number of another group. Only the primary that gave it out knows what it means.
type Place struct {
	Term    uint64
	Through wire.Commit
}

// Append appends the message.
func (m *Message) Append(b []byte) []byte {
	b = append(b, wire.Flag(m.Answer, 1), byte(m.From), byte(m.To))
	for _, number := range []uint64{m.Asker, m.Sum, m.Place.Term, uint64(m.Place.Through)} {
		b = le.AppendUint64(b, number)
	}
	if b = append(b, byte(m.Splits), wire.Flag(m.Map != nil, 1)); m.Map != nil {
		b = m.Map.Append(b)
	}
	b = le.AppendUint16(append(b, wire.Flag(m.More, 1)), uint16(len(m.Facts)))
	for _, f := range m.Facts {
		b = f.Append(b)
	}
	for _, r := range m.Revocations {
		b = le.AppendUint64(append(b, r.Key[:]...), r.IssuedBefore)
	}
	return b
}

// DecodeMessage reads what Message.Append wrote.
func DecodeMessage(b []byte) (m Message, err error) {
	c := wire.NewCursor(b)
	m.Answer, m.From, m.To = c.U8() != 0, int(c.U8()), int(c.U8())
	m.Asker, m.Sum, m.Place.Term, m.Place.Through = c.U64(), c.U64(), c.U64(), wire.Commit(c.U64())
	if m.Splits = int(c.U8()); c.U8() != 0 {
		if m.Map, err = wire.ReadMap(&c); err != nil {
			return Message{}, err
		}
	}
	m.More = c.U8() != 0
	for range c.U16() {
		f := readFact(&c)
		if err := f.Validate(); err != nil {
			return Message{}, err
		}
		m.Facts = append(m.Facts, f)
	}
	for c.Len() > 0 && !c.Short() {
		m.Revocations = append(m.Revocations, wire.Revocation{Key: c.ID(), IssuedBefore: c.U64()})
	}
	return m, c.Finish("a message between groups")
}
