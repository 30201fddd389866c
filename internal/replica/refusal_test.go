package replica

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge tells a gateway that refused writes were dropped only if it knows that the disk is full.
func TestAnEdgeHearsOfAFullDiskBeforeTheFirstRefusal(t *testing.T) {
	l, _ := stoppedConsumer(t, 2<<20, 0)
	full, send := map[uint64]bool{}, l.edge.send
	l.edge.send = func(frame []byte) {
		var m wire.Answers
		if f := wire.Frame(frame); f.Type() == wire.TypeAnswers && m.Decode(f.Body()) == nil {
			full[m.ID] = l.state.Full
		}
		send(frame)
	}
	for request := range wire.RequestNum(100) { // all within one tick
		if l.write("0", request+1, 100_000) == wire.RetryLater {
			expect(t, "the edge had been told of a full disk", full[l.lastID], true)
			return
		}
		expect(t, "the edge was told of a full disk that took its write", full[l.lastID], false)
	}
	t.Fatal("no write was refused")
}
