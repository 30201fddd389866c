package broker

import (
	"errors"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The commands of a split, from format 5 on, beside kindFork and kindCallOff. lineup.Splits has their rules.
const (
	kindPlanSplit = wire.KindBroker + 73 + iota // | this group 1 | since 8 | the map with the split |
	kindEndTurn                                 // | parent 1 | lineup 2 |
	kindSettle                                  // | lineup 2 |
	kindAdoptMap                                // | this group 1 | map |
)

// maxMapBytes is more than any map needs.
const maxMapBytes = 1 << 20

// AppendPlanSplit appends, for the log of a group, the command that plans the last split of a map.
func AppendPlanSplit(dst []byte, group int, planned *wire.Map, since uint64) []byte {
	return (&wire.Command{Kind: kindPlanSplit, Body: planned.Append(le.AppendUint64([]byte{byte(group)}, since))}).Append(dst)
}

// AppendEndTurn appends the command that tells group 0 that another group has called a split off.
func AppendEndTurn(dst []byte, parent int, number vsr.Lineup) []byte {
	return (&wire.Command{Kind: kindEndTurn, Body: le.AppendUint16([]byte{byte(parent)}, uint16(number))}).Append(dst)
}

// AppendSettle appends the command that says that a child has committed an entry, and no longer needs its parent's log.
func AppendSettle(dst []byte, number vsr.Lineup) []byte {
	return (&wire.Command{Kind: kindSettle, Body: le.AppendUint16(nil, uint16(number))}).Append(dst)
}

// AppendAdoptMap appends, for the log of a group, the command that tells it of splits which it lacks.
// The group gives up the gateways that they have moved.
func AppendAdoptMap(dst []byte, group int, m *wire.Map) []byte {
	return (&wire.Command{Kind: kindAdoptMap, Body: m.Append([]byte{byte(group)})}).Append(dst)
}

// Splits returns what the log says of them.
func (b *Broker) Splits() lineup.Splits { return b.splits }

// Ownership returns the group's place in the map, after the last whole entry. Any goroutine may call it.
func (b *Broker) Ownership() wire.Ownership {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.visible.view.Ownership
}

// admit reports whether an entry of a view is to be applied.
func (b *Broker) admit(v vsr.View) bool {
	// Both sides apply the fork alike, so only the next entry shows which of them this log is.
	if b.lineups.Branched() && b.lineups.Branch.Op == b.entry.Op {
		b.splits.Enter(&b.lineups, v.Lineup())
		b.beginPruning()
	}
	admitted := b.lineups.Admit(v)
	b.splits.Follow(&b.lineups)
	return admitted
}

// WouldSplit reports whether applying an entry, which is the next, would make the split that is planned.
func (b *Broker) WouldSplit(e *vsr.Entry) bool {
	s := b.lineups
	if !s.Next.Splits || s.Branched() || e.Kind != vsr.KindBatch {
		return false
	}
	var cmd wire.Command
	for rest, err := cmd.Next(e.Body()); err == nil; rest, err = cmd.Next(rest) {
		if cmd.Kind == kindCallOff && len(cmd.Body) == 2 {
			_ = s.CallOff(vsr.Lineup(le.Uint16(cmd.Body)))
		} else if cmd.Kind == kindFork {
			number, _, _ := lineup.DecodeFork(cmd.Body)
			_ = s.Begin(number, vsr.Fork{Op: e.Op})
		}
	}
	return s.Branched()
}

// finishSplit follows each entry's commands. A fork takes effect only then, so all of its entry is the parent's work.
func (b *Broker) finishSplit() {
	if b.lineups.Branch.Op == b.entry.Op && b.splits.Turn != nil {
		b.splits.Fork(b.entry.Commit)
	} else {
		b.prune()
	}
}

// splitCommand runs one of the four commands above.
func (b *Broker) splitCommand() error {
	err := b.changeSplits(&b.entry.Command)
	if errors.Is(err, wire.ErrMalformed) {
		b.entry.Malformed++
	}
	b.entry.Fold(uint64(b.splits.Map.Version())<<32|uint64(b.splits.Turn.Version())<<16|uint64(b.splits.Group), uint64(b.lineups.Next.Number))
	return err
}

func (b *Broker) changeSplits(cmd *wire.Command) error {
	c := wire.NewCursor(cmd.Body)
	switch {
	case cmd.Kind == kindEndTurn && c.Len() == 3:
		if parent := int(c.U8()); parent != b.splits.Group {
			b.splits.EndTurn(parent, vsr.Lineup(c.U16()))
		}
		return nil
	case cmd.Kind == kindSettle && c.Len() == 2:
		if b.lineups.Branch.Op < b.entry.Op {
			b.lineups.Settle(vsr.Lineup(c.U16()))
		}
		return nil
	case cmd.Kind == kindPlanSplit:
		group, since := int(c.U8()), c.U64()
		if m, ok := readMap(&c, b.entry.Format); ok && m.Version() > 0 && group < m.Count()-1 && fitsPlan(m.SplitOf(m.Count()-1).Lineup) {
			return b.splits.Plan(&b.lineups, group, m, since)
		}
	case cmd.Kind == kindAdoptMap:
		group := int(c.U8())
		if m, ok := readMap(&c, b.entry.Format); ok && group < m.Count() {
			before, _ := b.splits.Map.LastSplit(b.splits.Group)
			if after, _ := m.LastSplit(group); b.splits.Adopt(&b.lineups, group, m) && after != before {
				b.beginPruning()
			}
			return nil
		}
	}
	return wire.ErrMalformed
}

func readMap(c *wire.Cursor, format wire.Format) (m *wire.Map, ok bool) {
	m, err := wire.ReadMap(c)
	return m, err == nil && m.Format() <= format
}

func fitsPlan(l wire.Lineup) bool {
	return vsr.Lineup(l.Number) <= vsr.MaxLineup && len(l.Addresses) <= lineup.MaxAddresses
}

// disowned reports whether the running command is about the session of a gateway that another group owns. It may have been taken
// before a split and ordered after it. It gets no answer: its edge hears of the split first, and sends it to the owner.
func (b *Broker) disowned() bool {
	w := b.entry.Step
	cmd := &w.Command
	return b.splits.Map != nil && (cmd.Kind == wire.KindClose || w.WellFormed && (w.Submit.MQTT == nil || cmd.Gateway)) && b.splits.Disowns(cmd.Name, &cmd.Key)
}

// | group | map | turn | pruning |; a map is empty if there is none
var splitsSection = section{
	Name: "splits", Since: rule.Splits,
	Capture: func(b *Broker) checkpoint.Image {
		s, p, format := b.splits, b.pruning, b.entry.Format
		if s.Map == nil {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			var turn []byte
			if s.Turn != nil {
				turn = s.Turn.Append(nil)
			}
			e.Uint(uint64(s.Group))
			e.Bytes(s.Map.Append(nil))
			e.Bytes(turn)
			p.encode(e, format)
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		read := func() *wire.Map {
			c := wire.NewCursor(d.Bytes("a map of groups", maxMapBytes))
			if c.Len() == 0 {
				return nil
			}
			m, err := wire.ReadMap(&c)
			if err != nil {
				d.Fail("%v", err)
			}
			return m
		}
		s := &b.splits
		s.Group, s.Map, s.Turn = int(d.AtMost("a group", wire.MaxGroups-1)), read(), read()
		if b.pruning = decodePruning(d, b.entry.Format); s.Map == nil || s.Turn != nil && s.Turn.Version() != s.Map.Version()+1 {
			d.Fail("the maps of groups do not fit each other")
		}
	},
}
