package sim

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const membersName, membersFilter = "members", "$share/g/a/+"

// sharePositions are those of the members' subscription, by share.
var sharePositions = (&wire.MQTTSubscription{Filter: membersFilter}).Positions(new(wire.KeyOf(membersName)), 0)

// addMembers adds the clients of a shared subscription. What one of them gets counts for all.
func (w *World) addMembers(count int) {
	got, latest, gone := map[wire.Commit]bool{}, map[string]wire.Commit{}, map[wire.Commit]bool{}
	for i := range count {
		c := w.addMQTTClient()
		c.identity, c.clientID, c.keepAlive, c.got, c.latest = edge.Identity{Name: membersName, Role: edge.Consumer}, fmt.Sprint(i), 4, got, latest
		c.gone = gone
		w.self.every(100*ms, func() { c.stayConnected(0.02) })
	}
}

// takeAsMember requires that each gateway's records first reach the members in order.
func (c *mqttClient) takeAsMember(p *mqttclient.Packet) {
	wr := c.recordOf(p)
	if gateway := wr.device.cred.name; !c.got[wr.commit] {
		// An edge cannot recall a packet of a connection that it has ended, and the next member cannot be sent a record that has gone.
		overtaken := c.link.done && c.gone[wr.commit]
		if wr.commit < c.latest[gateway] && !overtaken {
			c.w.failf("a member gets record %d of %s after record %d", wr.commit, gateway, c.latest[gateway])
		}
		for _, earlier := range c.w.oracle.between([]byte(mqttPrefix), min(c.latest[gateway], wr.commit), wr.commit) {
			if earlier.device.cred.name == gateway && c.w.oracle.losses[earlier].op != 0 {
				c.gone[earlier.commit] = true
			}
		}
		c.got[wr.commit], c.latest[gateway] = true, max(c.latest[gateway], wr.commit)
	}
	c.w.count("mqtt: record delivered to member "+c.clientID, 1)
	c.link.send(c.Ack(nil, mqtt.PubAck, p.ID))
}

// checkShare requires that a share's position has passed only what some member has.
func (o *oracle) checkShare(position *broker.Consumer, index int) {
	c := o.w.mqtt[slices.IndexFunc(o.w.mqtt, func(c *mqttClient) bool { return c.latest != nil })]
	share := wire.Share{Index: uint16(index), Count: wire.MQTTShares}
	for _, wr := range o.between([]byte(mqttPrefix), o.positions[position.Name], position.Position) {
		if share.Has([]byte(wr.device.cred.name)) && c.missed("a/+", wr.commit-1, wr.commit) != nil {
			o.w.failf("the position of share %d passed record %d, which no member has had", index, wr.commit)
		}
	}
}
