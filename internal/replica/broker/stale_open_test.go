package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A deposed primary does not know that the position has since been moved or deleted.
func TestOnlyAConfirmedPrimarySaysWhereAPositionIsOnAFullDisk(t *testing.T) {
	p := newPrimaryForShares()
	p.expectPositioned(t, p.shareNow(wire.PositionOpen, wire.Claim{}, 0), wire.OK)
	p.commitEntry(AppendFull(nil, true))
	for _, op := range []wire.PositionOp{wire.PositionOpen, wire.PositionAdvance} {
		ask := p.shareNow(op, wire.Claim{}, 0).Append(nil)
		for want, answer := range map[wire.Result][]byte{wire.RetryLater: p.Peek(nil, ask), wire.OK: p.PeekAsPrimary(nil, ask, 0)} {
			var a wire.Positioned
			if err := a.Decode(wire.Frame(answer).Body()); err != nil || a.Result != want {
				t.Errorf("operation %d was answered %v, want %v: %v", op, a.Result, want, err)
			}
		}
	}
}
