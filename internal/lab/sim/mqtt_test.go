package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/mqttclient"
)

// A CONNECT and a message stall on their way. The client sends the message again on another
// connection and finishes it, and its session is forgotten. Then the first two arrive.
func TestAStalledMQTTMessageOutlastsItsSession(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Limits.Receipts = 1
	script(t, p, func(w *World, _ []*machine) {
		c, other := w.addMQTTClient(), w.addMQTTClient()
		c.eager = true
		c.publish()
		stalled := w.dialMQTT(c)
		c.link, stalled.up.free = stalled, w.now+10*time.Second
		w.until("the message was sent", func() bool { return c.open })
		stalled.left, c.open = true, false // and the edge never learns of that

		for _, client := range []*mqttClient{c, other} {
			client.link = w.dialMQTT(client)
			w.until("a client was served", func() bool { return client.granted && len(client.outstanding) == 0 })
			link := client.link
			link.send(mqttclient.Goodbye)
			w.until("it has left", func() bool { return link.done })
		}
		w.expect(w.oracle.reference.Stats().MQTTSessions == 1, "the first session is forgotten")
		w.runFor(11 * time.Second)
		w.expect(stalled.done && c.stored == 1, "the stalled connection was refused")
	})
}

// The gateway's first message finds no room, and its changes of subscription come after that.
func TestAnMQTTGatewayWithANewFilterFreesTheDiskThatItsOldOneHasFilled(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Gateways, p.DiskBudget, p.SegmentSize = 8, 96<<10, 1024
	script(t, p, func(w *World, _ []*machine) {
		w.addMQTTClient()
		c := w.addMQTTClient()
		c.becomeSubscriber()
		c.tellOfHold()
		c.link = w.dialMQTT(c)
		w.writeStrays()
		w.put()
		w.runFor(3 * time.Second)
		c.closed()
		w.fillReserve()
		c.setFilters([]string{"a/#"})
		c.publish()
		w.heal()
		w.self.every(100*ms, c.tick)
	})
}
