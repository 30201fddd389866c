package replica

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A host reads every frame of a link into one buffer, and parses it into one Request.
func TestAFrameIsNotJudgedByTheBatchBeforeIt(t *testing.T) {
	barrier := wire.Command{Kind: wire.KindBarrier}
	buffer := (&wire.Batch{Commands: barrier.Append(nil)}).Append(nil)
	var r Request
	expect(t, "the batch", r.Parse(buffer), nil)
	for i := range buffer {
		buffer[i] = 0xff
	}
	expect(t, "the next frame", r.Parse(new(wire.Demand).Append(nil)), nil)
	expect(t, "its group", r.CheckGroup(wire.Group{Count: 2}), nil)
}
