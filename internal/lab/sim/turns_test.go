package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// takeTurns has a gateway lease a slot through one edge, keep it for a moment and close it, until stopped.
func (w *World) takeTurns(through *edgeHost, index int, turns *int, stopped *bool) {
	var conn *connection
	var nonce wire.Nonce
	register := func() {
		if !*stopped {
			_, since := w.oracle.reference.Applied()
			conn.send((&wire.Submit{Nonce: nonce, Since: since, Window: 1}).Append(nil))
		}
	}
	name := w.oracle.addCredential(index).name
	conn = w.connectTo(through, w.self, edge.Identity{Name: name, Role: edge.Gateway}, func(f wire.Frame) {
		var answer wire.Answer
		if f.Type() == wire.TypeAnswer {
			w.expect(answer.Decode(f.Body()) == nil, "the answer is whole")
		}
		switch {
		case answer.Result == wire.Registered:
			*turns++
			w.self.after(50*ms, func() { conn.send((&wire.Close{Session: answer.Session}).Append(nil)) })
		case answer.Result == wire.RetryLater:
			w.self.after(100*ms, register)
		case answer.Result == wire.Closed || f.Type() == wire.TypeGreeting:
			nonce = wire.Nonce{1, byte(*turns), byte(*turns >> 8)}
			register()
		}
	}, func() {})
}

func TestTheGatewaysOfAFarEdgeGetTheirTurns(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.Gateways, p.Leasing, p.Limits.Sessions = 2, 1, 0, 1
	script(t, p, func(w *World, _ []*machine) {
		for _, l := range w.edges[1].links {
			l.distance = 30 * ms
		}
		turns, stopped := make([]int, 4), false
		for i := range turns {
			w.takeTurns(w.edges[i%2], p.Gateways+i, &turns[i], &stopped)
		}
		w.runFor(10 * time.Second)
		stopped = true
		t.Log("the turns of a near, a far, a near and a far gateway:", turns)
		w.expect(slices.Min(turns) > 0 && 2*slices.Min(turns) >= slices.Max(turns), fmt.Sprint("the turns were about even: ", turns))
	})
}
