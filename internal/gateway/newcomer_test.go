package gateway

import (
	"testing"
	"time"
)

func TestANewClientThatHasBeenIdleWritesInOneRoundTrip(t *testing.T) {
	eachTransport(t, func(t *testing.T, tickets bool) {
		w := newWorld(t, 1, nil)
		w.tickets = tickets
		d := w.connected("gw")
		d.greeting = w.cluster.Greeting() // it is older than all of these sessions
		for _, payload := range numbered("w", 5) {
			d.write(payload)
			d.core.Leave()
			w.run(time.Second)
			d.reboot()
		}
		d.saved, d.ticket = nil, Ticket{}
		d.reboot()
		w.run(10 * time.Second)
		d.write("new")
		w.run(d.rttMax)
		d.wantOutcomes(times(6, Acknowledged)...)
	})
}
