package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
)

// On a slow link the edge's own retry_later would come before the gateway missed a pong.
func TestGatewaysThatWaitForALeaseLeaveAnEdgeThatIsCutOff(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.Gateways, p.Limits.Sessions, p.Clients.Delay = 2, 12, 1, 300*ms
	script(t, p, func(w *World, _ []*machine) {
		var writes []*write
		for _, d := range w.devices[1:] {
			writes = append(writes, d.write(topics[0]))
		}
		w.runFor(2 * time.Second)
		e := w.edges[0]
		w.expect(e.core.Stats(e.proc.Now()).Queued > 1, "gateways waited at the edge")
		e.cutOff()
		w.command(broker.AppendConfigure(nil, broker.Limits{Sessions: 16}, broker.FieldSessions))
		w.until("every gateway was served", func() bool { return !slices.ContainsFunc(writes, func(wr *write) bool { return !wr.told }) })
		w.enduring.cutEdge = nil
	})
}
