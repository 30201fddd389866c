package sim

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A willModel is the oracle's idea of the will of one client's latest connection, from the log alone.
type willModel struct {
	connection      wire.SessionID
	nonce           wire.Nonce
	lease           uint64
	payload         string
	delay           time.Duration
	active, renewed time.Duration // the log times of its last command, and of its edge's last renewal
	// The log has said that the connection has ended, or has gone for a whole lease without a renewal.
	ended, lapsed   bool
	goodbye, stored bool
}

// addWillClient returns a client that sets a new will on each connection, and does nothing by itself.
func (w *World) addWillClient() *mqttClient {
	c := w.addMQTTClient()
	c.qos, c.keepAlive, c.will = 1, 4, new(willModel)
	w.self.every(100*ms, func() {
		for _, e := range w.edges {
			if !e.proc.dead && !w.mqttFinished {
				e.mqttDoor() // every edge stores wills
			}
		}
	})
	return c
}

func (c *mqttClient) dialWithWill(e *edgeHost, delay uint32) {
	c.Will = &mqttclient.Will{Topic: "a/0", Payload: fmt.Sprint(string(c.template.Payload[:4]), "will at ", c.w.now), Delay: delay, Retain: c.retains}
	c.link, c.heard = c.w.dialMQTTAt(e, c), c.w.now
}

// comeAndGo is such a client's tick. It stays away for long enough that many of its wills are stored.
func (c *mqttClient) comeAndGo() {
	w := c.w
	switch {
	case c.link == nil:
		if c.outstanding = nil; !w.healed && w.now >= c.awayUntil {
			c.dialWithWill(pick(w.rand, w.edges...), pick[uint32](w.rand, 0, 0, 1, 2))
		}
		return
	case c.link.server.dead && w.chance(0.3):
		w.count("mqtt: client never returned from a dead edge", 1)
		c.closed()
		c.awayUntil = time.Hour
		return
	case c.link.server.dead || w.healed || w.chance(0.05):
	case c.granted && w.chance(0.05):
		c.link.send(mqttclient.Goodbye)
	default:
		if c.ping(); c.granted && len(c.outstanding) == 0 && len(c.messages) < 20 && w.chance(0.2) {
			c.publish()
		}
		return
	}
	c.closed()
	c.awayUntil = w.now + w.while()
}

// learnCommand follows a submit of the client.
func (m *willModel) learnCommand(e vsr.Entry, submit *wire.Submit, answer *wire.Answer) {
	var part wire.MQTTCommand
	var will wire.MQTTWill
	switch {
	case part.Decode(submit) != nil || part.StoresWill:
	case answer.Result == wire.Registered && answer.Session > m.connection && will.Decode(part.Will) == nil:
		*m = willModel{
			connection: answer.Session, nonce: submit.Nonce, lease: part.Lease, payload: string(will.Payload),
			delay: time.Duration(will.Delay) * time.Second, active: e.Time, renewed: e.Time,
		}
	case answer.Result == wire.OK && submit.Session == m.connection && !m.ended && !m.lapsed:
		m.active, m.ended, m.goodbye = e.Time, part.Ends || part.Expiry != 0, part.Goodbye
	}
}

// learnRenewal follows a command of any edge about its lease.
func (m *willModel) learnRenewal(e vsr.Entry, renewal *wire.MQTTRenewal) {
	if renewal.Lease == m.lease {
		m.lapsed, m.renewed = m.hasLapsed(e.Time), e.Time
	}
	for _, ended := range renewal.Ended {
		if ended.Nonce == m.nonce {
			m.ended, m.goodbye = true, m.goodbye || ended.Goodbye
		}
	}
}

func (m *willModel) hasLapsed(now time.Duration) bool {
	return m.lapsed || now-m.renewed >= wire.MQTTLeaseTime-time.Second // a renewal counts from the entry before its own
}

// checkWill requires that a will is stored once, only after its connection and its delay have ended, and never after a goodbye or a later CONNECT.
func (c *mqttClient) checkWill(wr *write) {
	m, w, name := c.will, c.w, c.identity.Name
	switch {
	case wr.session != m.connection || string(wr.Payload) != m.payload:
		w.failf("record %d is the will %q of %s, whose latest connection has the will %q", wr.commit, wr.Payload, name, m.payload)
	case m.stored || m.goodbye:
		w.failf("record %d is a will of %s that was stored or withdrawn before: %+v", wr.commit, name, m)
	case !m.ended && !m.hasLapsed(wr.logTime) || wr.logTime-m.active < m.delay-time.Second:
		w.failf("record %d at %v is a will of %s that is not due: %+v", wr.commit, wr.logTime, name, m)
	case !m.ended:
		w.count("mqtt: will stored for an edge that is gone", 1)
	}
	w.count("mqtt: will stored", 1)
	m.stored = true
}

// finishWills requires that the last will of each client is stored, unless it was withdrawn.
func (w *World) finishWills() {
	w.await(healLimit+2*wire.MQTTLeaseTime, func() string {
		for _, c := range w.mqtt {
			if m := c.will; m != nil && m.connection != 0 && !m.stored && !m.goodbye {
				return fmt.Sprintf("the will of %s is not stored: %+v", c.identity.Name, m)
			}
		}
		return ""
	})
}
