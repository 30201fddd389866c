package sim

import (
	"slices"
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

// A client may send its messages in any order, so a low tag alone does not make a repeat.
func TestTaggedMQTTMessagesAreAllStoredInWhateverOrderTheyCome(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		c := w.addMQTTClient()
		c.qos, c.tags = 1, true
		for range 3 {
			c.publish()
		}
		slices.Reverse(c.outstanding)
		c.link = w.dialMQTT(c)
		w.until("all were acknowledged", func() bool { return len(c.outstanding) == 0 })
	})
}

// A replica keeps an expired message until it needs the room, and leaves it to the edge to judge.
func TestARetainedMessageIsNotSentAfterItsExpiry(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		c := w.addMQTTClient()
		c.qos, c.tags, c.retains = 1, true, true
		c.publish()
		c.messages[0].lasts = time.Second
		c.link = w.dialMQTT(c)
		w.until("it was acknowledged", func() bool { return len(c.outstanding) == 0 })
		d := w.addDashboard()
		for range 20 {
			w.runFor(300 * ms)
			d.closed()
		}
		w.expect(w.Paths["mqtt: retained message delivered"] > 0, "it was sent while it lasted")
	})
}
