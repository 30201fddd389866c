package wire

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A gateway confirms each command by advancing its position. From format 5 on an edge logs that briefly, with a
// hash in place of all that the cluster already knows of the position:
//
//	| check 8 | 2 * (the command's Heard - commit) + optional, a signed varint |
//
// If none of the gateway's positions has that check, nothing happens and the answer is Gap. The edge then sends the whole operation.

// MayBeBrief reports whether a gateway's operation can be logged briefly.
func (m *Position) MayBeBrief() bool {
	return m.Op == PositionAdvance && m.Commit < 1<<62 && m.Made != 0 && m.Made < MadeToOutbid &&
		m.Accepted == 0 && m.Claim == Claim{} && !m.Untold && len(m.Unhanded) == 0 && !m.Unsubscribed
}

// Check returns the hash that stands for the operation's position and view.
func (m *Position) Check() uint64 { return PositionCheck(m.Name, m.Prefix, m.Filter, m.Made, m.View) }

// PositionCheck is Position.Check, given the fields that it depends on.
func PositionCheck(name, prefix, filter []byte, made Commit, view ViewID) uint64 {
	b := make([]byte, 0, 128)
	return xxh3.Hash(AppendU64(AppendU64(AppendText(AppendText(AppendText(b, name), prefix), filter), made), view))
}

// PackAdvance makes the command a brief p. Heard must be set. The body is appended to b.
func (m *Command) PackAdvance(p *Position, b []byte) {
	m.Packed, m.Body = true, binary.AppendVarint(le.AppendUint64(b, p.Check()), 2*int64(m.Heard-p.Commit)+int64(Flag(p.Optional, 1)))
}

// DecodePosition reads a command of KindPosition. A brief one gives only Op, Commit and Optional, and its check as ID.
func (m *Command) DecodePosition(p *Position) error {
	if !m.Packed {
		return p.Decode(m.Body)
	}
	c := NewCursor(m.Body)
	check, zigzag := c.U64(), c.Varint()
	distance := int64(zigzag>>1) ^ -int64(zigzag&1)
	*p = Position{ID: check, Op: PositionAdvance, Commit: m.Heard - Commit(distance>>1), Optional: distance&1 != 0}
	return c.Finish("brief advance")
}
