package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnOpenThatARestoreHasLostUndoesNothingThatCameSince(t *testing.T) {
	// Holder 5 has the share in the copy, if that has the name. Holders 7 and then 8 took it in the lost history.
	type step struct {
		op     wire.PositionOp
		holder uint64
		want   wire.Result
	}
	const open, remove = wire.PositionOpen, wire.PositionDelete
	for story, s := range map[string]struct {
		inCopy bool
		steps  []step
	}{
		"it goes on":                         {true, []step{{open, 7, wire.OK}, {open, 7, wire.OK}}},
		"it has a replacement":               {true, []step{{open, 2, wire.OK}, {open, 7, wire.Fenced}, {wire.PositionAdvance, 2, wire.OK}}},
		"a replacement has made the name":    {false, []step{{open, 2, wire.OK}, {open, 7, wire.Fenced}}},
		"a salvage has made the name":        {false, []step{{open, wire.Nobody, wire.OK}, {open, 7, wire.OK}}},
		"its lost successor comes first":     {true, []step{{open, 8, wire.OK}, {open, 7, wire.Fenced}}},
		"its lost successor comes second":    {false, []step{{open, 7, wire.OK}, {open, 8, wire.OK}, {open, 7, wire.Fenced}}},
		"its name is deleted":                {true, []step{{remove, 2, wire.OK}, {open, 7, wire.NotFound}}},
		"its name is deleted, and made anew": {true, []step{{remove, 2, wire.OK}, {open, 2, wire.OK}, {open, 7, wire.NotFound}}},
	} {
		t.Run(story, func(t *testing.T) {
			p := newPrimaryForShares()
			p.head.Format = uint8(wire.Format4)
			if s.inCopy {
				p.expectPositioned(t, p.shareNow(open, claimOf(0, 1, 5), 0), wire.OK)
			}
			lost := map[uint64]wire.Commit{7: p.entry.Commit + 700, 8: p.entry.Commit + 800}
			p.head.Last += 6_000_000 // as after a cold start
			p.commitEntry((&wire.Command{Kind: wire.KindBarrier}).Append(nil))
			for _, step := range s.steps {
				m := wire.Position{Op: step.op, Name: []byte("billing"), Made: wire.MadeWhenever, Claim: claimOf(0, 1, step.holder)}
				if number := lost[step.holder]; number != 0 {
					m.Made = number
				}
				cmd := command("reader", wire.KindPosition, m.Append(nil))
				cmd.Heard = p.entry.Commit
				p.expectPositioned(t, cmd, step.want)
				p.requireRestartChangesNothing(t)
			}
		})
	}
}

// goBack begins a history, and returns a number that only its parent has given out.
func (p *primary) goBack() (lost wire.Commit) {
	lost, p.head.Format = p.entry.Commit+700, uint8(wire.Format5)
	p.head.Last += 6_000_000
	p.commitEntry(AppendBeginHistory(nil, [16]byte{2}, [16]byte{1}, p.entry.Commit))
	return lost
}

func TestAnOperatorsLateOpenOfALostNameFencesNoWorker(t *testing.T) {
	p := newPrimaryForShares()
	p.commitEntry((&wire.Command{Kind: wire.KindBarrier}).Append(nil))
	lost := p.goBack()
	late := AppendRemake(nil, Name{Name: "billing", Owner: "reader", Shares: 1})

	m := wire.Position{Op: wire.PositionOpen, Name: []byte("billing"), Made: lost, Claim: claimOf(0, 1, 7)}
	cmd := command("reader", wire.KindPosition, m.Append(nil))
	cmd.Heard = p.entry.Commit
	p.expectPositioned(t, cmd, wire.OK)
	p.commitEntry(late)
	p.expectPositioned(t, p.shareNow(wire.PositionAdvance, m.Claim, 0), wire.OK)
	// Any other reader may have that holder.
	p.expectPositioned(t, p.shareNow(wire.PositionOpen, claimOf(0, 1, wire.Nobody), 0), wire.OK)
	p.expectPositioned(t, p.shareNow(wire.PositionAdvance, m.Claim, 0), wire.Fenced)
}

// See journal/bugs/remade-name-taken-for-deleted.md.
func TestAWorkerGoesOnThoughARestoreBroughtBackAnOlderFormOfItsName(t *testing.T) {
	p := newPrimaryForShares()
	p.head.Format = uint8(wire.Format4)
	p.expectPositioned(t, p.shareNow(wire.PositionOpen, claimOf(0, 1, 5), 0), wire.OK)
	lost := p.goBack()
	p.commitEntry(AppendRemake(nil, Name{Name: "billing", Owner: "reader", Shares: 2}))
	if names, _ := p.Names(); len(names) != 1 || names[0].Shares != 2 {
		t.Fatalf("the names are %+v", names)
	}

	m := wire.Position{Op: wire.PositionOpen, Name: []byte("billing"), Made: lost, Claim: claimOf(0, 2, 7)}
	cmd := command("reader", wire.KindPosition, m.Append(nil))
	cmd.Heard = p.entry.Commit
	p.expectPositioned(t, cmd, wire.OK)
}
