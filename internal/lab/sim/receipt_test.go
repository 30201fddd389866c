package sim

import (
	"testing"

	"corvale.example/harrowgate/internal/replica/broker"
)

// Only a credential's newest receipt keeps replies. Random faults hardly ever leave a gateway with the older one.
func TestAGatewayLearnsFromItsOlderReceiptThatAWriteRan(t *testing.T) {
	t.Parallel()
	w := script(t, calmPlan(), func(w *World, _ []*machine) {
		d := w.devices[0]
		unanswered := d.write(topics[0])
		w.until("the write ran", func() bool { return unanswered.commit != 0 })
		d.powerOff()

		d.cred.shared = true
		clone := w.addDevice(d.cred)
		later := clone.write(topics[0])
		w.until("the clone's write was acknowledged", func() bool { return later.told })
		clone.vanish()
		w.command(broker.AppendEndSession(nil, d.cred.name, 0))
		w.until("the clone's session had ended", func() bool { return d.cred.live == nil })

		d.boot()
		w.until("the gateway knew its outcome", func() bool { return unanswered.told })
	})
	if got := w.Paths["write: known by receipt"]; got != 1 {
		t.Errorf("%d writes were known by a receipt alone", got)
	}
}
