package broker

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAReaderOfADeletedPositionDoesNotMoveItsSuccessor(t *testing.T) {
	inFormats4And5(t, func(t *testing.T, format wire.Format) {
		p := releasingPrimary()
		p.head.Format = uint8(format)
		p.put(t, "a/1")
		p.put(t, "a/1")
		p.operate(t, "r", false, wire.PositionOpen, "", 0)
		first := p.entry.Commit
		p.operate(t, "r", false, wire.PositionDelete, "", 0)
		p.operate(t, "r", false, wire.PositionOpen, "", 0)
		for made, want := range map[wire.Commit]wire.Result{first: wire.NotFound, p.entry.Commit: wire.OK} {
			advance := command("r", wire.KindPosition, (&wire.Position{Op: wire.PositionAdvance, Name: []byte("r"), Commit: first, Made: made}).Append(nil))
			advance.Heard = p.entry.Commit
			p.expectPositioned(t, advance, want)
		}
	})
}
