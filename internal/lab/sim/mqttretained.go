package sim

import (
	"bytes"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A dashboard is the part of an mqttClient that, as a consumer, subscribes afresh on each connection to learn the retained message.
type dashboard struct {
	floor wire.Commit // the retained message when it subscribed, or 0
	got   wire.Commit // the last record on its connection
	// discarded is that message if an operator had discarded it by then. The topic then had none, so none is owed.
	discarded wire.Commit
}

func (w *World) addDashboard() *mqttClient {
	c := w.addMQTTClient()
	c.identity.Role, c.dashboard = edge.Consumer, new(dashboard)
	w.self.every(100*ms, func() { c.stayConnected(0.1) })
	return c
}

// stayConnected is the tick of a client that only reads. Until the world is healed, it drops its connection with some chance.
func (c *mqttClient) stayConnected(drops float64) {
	switch w := c.w; {
	case w.mqttFinished, c.stays && c.link == nil:
	case c.link == nil:
		c.link = w.dialMQTT(c)
	case c.link.server.dead || !w.healed && !c.stays && w.chance(drops):
		c.closed()
	default:
		c.ping()
	}
}

// lastRetained returns the record that is the retained message of the MQTT clients' topic, or nil.
func (o *oracle) lastRetained() *write {
	for _, wr := range slices.Backward(o.records) {
		if wr.Headers.IsMQTTRetained() {
			return wr
		}
	}
	return nil
}

func (c *mqttClient) askForRetained() {
	*c.dashboard = dashboard{}
	if wr := c.w.oracle.lastRetained(); wr != nil && wr.discarded != 0 && !c.w.oracle.hasHole(wr.commit-1, wr.commit) { // the state keeps one whose record the archive has lost
		c.dashboard.discarded = wr.commit
	} else if wr != nil {
		c.dashboard.floor = wr.commit
	}
	c.link.send(c.Subscribe(1, 0, "a/#"))
}

// checkRetained requires that a retained message comes first, and is not one that had been replaced or discarded before the SUBSCRIBE.
func (c *mqttClient) checkRetained(p *mqttclient.Packet) {
	wr, d := c.recordOf(p), c.dashboard
	if p.Retain && (!wr.Headers.IsMQTTRetained() || wr.commit < d.floor || wr.commit <= d.discarded || d.got != 0) {
		c.w.failf("%s is sent record %d as the retained message, and has %+v", c.identity.Name, wr.commit, d)
	}
	if p.Retain {
		c.w.count("mqtt: retained message delivered", 1)
	}
	if p.Retain && wr.commit <= c.w.oracle.reference.Floor() {
		c.w.count("mqtt: retained message outlasted its record", 1)
	}
	d.got = wr.commit
	if wr.Headers.IsMQTTRetained() {
		d.floor = 0
	}
}

// finishRetained requires that a dashboard's last connection gets the retained message or a later one, unless the latest can expire or an operator has discarded it.
func (w *World) finishRetained() {
	lasts := func(wr *write) bool {
		return wr.Expiry == 0 && !slices.ContainsFunc(w.oracle.deletions, func(d deletion) bool {
			return d.discard && d.heard >= wr.commit && bytes.HasPrefix(wr.Topic, []byte(d.prefix))
		})
	}
	w.await(healLimit, func() string {
		for _, c := range w.mqtt {
			if d := c.dashboard; d != nil && (!c.open || d.floor != 0 && lasts(w.oracle.lastRetained())) {
				return fmt.Sprintf("%s has not been sent the retained record %d", c.identity.Name, d.floor)
			}
		}
		return ""
	})
}
