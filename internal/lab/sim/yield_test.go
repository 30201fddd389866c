package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Seeds draw tables too small to have a reserve.
func TestHoldersShutOutNeitherAPriorityLeaseNorAGatewayThatYields(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	p := calmPlan()
	p.Gateways, p.Holders, p.Limits.Sessions, p.Limits.Receipts = 1, 70, 64, 128
	script(t, p, func(w *World, _ []*machine) {
		w.runFor(11 * time.Second) // the priority gateway has closed its first session
		w.expect(w.oracle.reference.Admission().Sessions == 63, "holders had all but the reserve")
		w.plan.Leasing = 0
		yields := w.addDevice(w.oracle.addCredential(p.Gateways + p.Holders))
		for range 3 {
			wr := yields.write(topics[0])
			w.until("a gateway that yields was served", func() bool { return wr.told })
			w.put()
		}
		w.expect(w.Paths["table: slot yielded"] > 0 && w.Paths["table: eviction"] == 0, "only yielded sessions made room")
	})
}

// Random faults reach this about once in 800 seeds: the first of a visit's frames is lost while every slot is leased.
func TestVisitWithoutASlotOrItsFirstRequestOpensNothing(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Limits.Sessions, p.Holders, p.Leasing = 1, 1, 0
	script(t, p, func(w *World, _ []*machine) {
		w.runFor(time.Second)
		cred := w.devices[1].cred
		var answer wire.Answer
		conn := w.connect(w.self, edge.Identity{Name: cred.name, Role: edge.Gateway}, func(f wire.Frame) {
			if f.Type() == wire.TypeAnswer {
				w.expect(answer.Decode(f.Body()) == nil, "the answer is whole")
			}
		}, func() {})
		w.runFor(10 * ms)
		_, since := w.oracle.reference.Applied()
		second := w.oracle.newWrite(w.devices[1], topics[0])
		conn.send((&wire.Submit{Nonce: wire.Nonce{7}, Since: since, Window: 2, Tenure: wire.Yield, First: 2, Writes: []wire.Write{second.Write}}).Append(nil))
		w.until("it was answered", func() bool { return answer.Result != 0 })
		w.expect(answer.Result == wire.Gap && second.commit == 0 && cred.byNonce[wire.Nonce{7}] == nil, "it was told of the gap, and nothing opened")
	})
}
