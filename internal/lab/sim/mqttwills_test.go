package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

func (c *mqttClient) connectWithWill(e *edgeHost, delay uint32) *mqttClient {
	c.keepAlive = 0
	c.dialWithWill(e, delay)
	c.w.until("the client was connected", func() bool { return c.granted })
	return c
}

func willStory(t *testing.T, story func(w *World)) {
	t.Parallel()
	p := calmPlan()
	p.Replicas, p.Edges = 3, 2
	script(t, p, func(w *World, _ []*machine) { story(w) })
}

func TestOnlyTheWillOfAClientThatDidNotReturnFromADeadEdgeIsStored(t *testing.T) {
	willStory(t, func(w *World) {
		dead, alive := w.edges[0], w.edges[1]
		gone, moved, idle := w.addWillClient().connectWithWill(dead, 0), w.addWillClient().connectWithWill(dead, 0), w.addWillClient().connectWithWill(alive, 0)
		dead.crash()
		moved.closed()
		moved.connectWithWill(alive, 0)
		w.primary().crash(true)
		w.runFor(wire.MQTTLeaseTime)
		w.until("the will was stored", func() bool { return gone.will.stored })
		dead.start()
		for _, c := range []*mqttClient{moved, idle} {
			c.link.send(mqttclient.Goodbye)
			w.runFor(time.Second)
			w.expect(!c.will.stored, "a client that stayed and said goodbye has no will stored")
		}
	})
}

func TestNoMessageFollowsAWillThoughItsEdgeWasOnlyPaused(t *testing.T) {
	willStory(t, func(w *World) {
		busy, idle := w.addWillClient().connectWithWill(w.edges[0], 0), w.addWillClient().connectWithWill(w.edges[0], 0)
		w.edges[0].proc.paused = true
		busy.publish()
		w.runFor(wire.MQTTLeaseTime)
		w.until("the wills were stored", func() bool { return busy.will.stored && idle.will.stored })
		w.edges[0].proc.resume()
		w.until("both clients were disconnected", func() bool { return busy.link == nil && idle.link == nil })
		busy.outstanding = nil
	})
}

func TestAnOutageOfTheReplicasStoresNoWill(t *testing.T) {
	willStory(t, func(w *World) {
		c := w.addWillClient().connectWithWill(w.edges[0], 0)
		for _, change := range []func(*machine){func(m *machine) { m.paused = true }, (*machine).resume} {
			for _, m := range w.machines {
				change(m)
			}
			w.runFor(2 * wire.MQTTLeaseTime)
		}
		w.expect(c.granted && !c.will.stored, "the client is still connected")
		c.link.send(nil)
	})
}

func TestAWillWaitsForItsDelayAndYieldsToAConnectOrARevocation(t *testing.T) {
	willStory(t, func(w *World) {
		c := w.addWillClient()
		for _, away := range []time.Duration{3 * time.Second, 7 * time.Second} {
			c.connectWithWill(w.edges[0], 5)
			w.runFor(3 * time.Second)
			c.link.send(nil)
			c.closed()
			w.runFor(away)
			w.expect(c.will.stored == (away > 5*time.Second), "the will is stored after its delay")
		}
		c.connectWithWill(w.edges[0], 0)
		w.command(broker.AppendRevoke(nil, c.identity.Name, 1))
		w.until("the client was disconnected", func() bool { return c.link == nil })
		c.will.goodbye = true
		w.runFor(10 * time.Second)
	})
}

func TestAWillWaitsForRoomOnAFullDiskAndNoLeaseRunsOut(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Gateways, p.DiskBudget, p.SegmentSize = 8, 96<<10, 1024
	script(t, p, func(w *World, _ []*machine) {
		gone, reader, idle := w.addWillClient().connectWithWill(w.edges[0], 0), w.addMQTTClient(), w.addWillClient().connectWithWill(w.edges[0], 0)
		reader.becomeSubscriber()
		reader.tellOfHold()
		w.writeStrays()
		w.put()
		w.fillReserve()
		gone.link.send(nil)
		for i := range 2 * wire.MQTTLeaseTime / time.Second {
			w.command(broker.AppendRevoke(nil, "stranger", uint64(1+i))) // only entries move the log's time
			w.runFor(time.Second)
		}
		w.expect(!gone.will.stored, "the disk has had no room")
		reader.setFilters([]string{"a/#"})
		w.heal()
		w.self.every(100*ms, reader.tick)
		w.runFor(2 * wire.MQTTLeaseTime)
		w.expect(gone.will.stored && !idle.will.stored && idle.granted, "only the will of the client that left is stored")
		idle.closed()
	})
}

func TestAMemberTakesOverFromOneWhoseEdgeDiesWhileTheDiskIsFull(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Gateways, p.Edges, p.DiskBudget, p.SegmentSize = 8, 2, 96<<10, 1024
	script(t, p, func(w *World, _ []*machine) {
		_, holder := w.addMQTTClient(), w.addMQTTClient() // the oracle takes the second for the subscriber
		w.addMembers(2)
		lost, survivor := w.mqtt[2], w.mqtt[3]
		lost.link, survivor.link = w.dialMQTTAt(w.edges[0], lost), w.dialMQTTAt(w.edges[1], survivor)
		lost.stays, survivor.stays = true, true
		holder.becomeSubscriber()
		holder.tellOfHold()
		w.writeStrays()
		w.fillReserve()
		w.runFor(2 * wire.MQTTLeaseTime)
		w.expect(lost.link != nil && survivor.link != nil, "members at edges that live stay connected")

		w.edges[0].proc.paused = true
		w.runFor(2 * wire.MQTTLeaseTime)
		w.expect(len(survivor.link.readers) == wire.MQTTShares, "the other member reads every share")
		w.edges[0].proc.resume()
		w.runFor(wire.MQTTLeaseTime)
		w.expect(lost.link == nil, "the member that was taken for gone is disconnected")

		lost.stays, survivor.stays = false, false
		holder.setFilters([]string{"a/#"})
		w.heal()
		w.self.every(100*ms, holder.tick)
	})
}
