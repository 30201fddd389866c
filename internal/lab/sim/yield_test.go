package sim

import (
	"testing"
	"time"
)

// Seeds draw tables too small to have a reserve.
func TestHoldersShutOutNeitherAPriorityLeaseNorAGatewayThatYields(t *testing.T) {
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
