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

// The commands that give a group other replicas, from format 5 on. Package lineup has their rules.
const (
	kindPlan    = wire.KindBroker + 70 + iota // | plan |
	kindCallOff                               // | lineup 2 |
	kindFork                                  // | fork |
)

// AppendPlan appends the command that logs a plan.
func AppendPlan(dst []byte, p lineup.Plan) []byte {
	return (&wire.Command{Kind: kindPlan, Body: p.Append(nil)}).Append(dst)
}

// AppendCallOff appends the command that calls a lineup off.
func AppendCallOff(dst []byte, number vsr.Lineup) []byte {
	return (&wire.Command{Kind: kindCallOff, Body: le.AppendUint16(nil, uint16(number))}).Append(dst)
}

// AppendFork appends the command that makes its entry the last of the present lineup.
func AppendFork(dst []byte, number vsr.Lineup, f vsr.Fork) []byte {
	return (&wire.Command{Kind: kindFork, Body: lineup.AppendFork(nil, number, f)}).Append(dst)
}

// Lineups returns what the log says of them.
func (b *Broker) Lineups() lineup.State { return b.lineups }

// lineupCommand runs one of the three commands above.
func (b *Broker) lineupCommand() error {
	err := changeLineups(&b.lineups, &b.splits, b.entry.Op, &b.entry.Command)
	if errors.Is(err, wire.ErrMalformed) {
		b.entry.Malformed++
	}
	s := &b.lineups
	b.splits.Follow(s)
	b.entry.Fold(uint64(s.Given)<<32|uint64(s.Next.Number)<<16|uint64(s.Current.Number), uint64(s.Fork.Op+s.Branch.Op))
	return err
}

func changeLineups(lineups *lineup.State, splits *lineup.Splits, op vsr.Op, cmd *wire.Command) error {
	switch {
	case cmd.Kind == kindPlan:
		p, err := lineup.DecodePlan(cmd.Body)
		if err != nil {
			return err
		}
		return lineups.Propose(p)
	case cmd.Kind == kindFork:
		number, f, err := lineup.DecodeFork(cmd.Body)
		if err != nil {
			return err
		}
		f.Op = op
		return lineups.Begin(number, f)
	case len(cmd.Body) != 2:
		return wire.ErrMalformed
	case splits.HasChild(vsr.Lineup(le.Uint16(cmd.Body))):
		return lineup.ErrTooLate
	}
	return lineups.CallOff(vsr.Lineup(le.Uint16(cmd.Body)))
}

var lineupSection = section{
	Name: "lineups", Since: rule.Lineups,
	Capture: func(b *Broker) checkpoint.Image {
		s := b.lineups
		if s == (lineup.State{}) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) { e.Bytes(s.Append(nil)) }}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		var err error
		if b.lineups, err = lineup.DecodeState(d.Bytes("the lineups", 3*lineup.MaxAddresses)); err != nil {
			d.Fail("%v", err)
		}
	},
}
