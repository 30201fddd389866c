package edge

import (
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/proto/wire"
)

// MQTTTerms are for the MQTT door, which has one command of a connection under way at a time. The cluster decides
// which of a gateway's clients have sessions, so there is room for those that wait for its answer.
var MQTTTerms = &Terms{
	Door:     refusals.MQTT,
	Patience: 100 * time.Millisecond, GatewayConns: 8 * wire.MaxMQTTClients, OtherConns: 256, RefusesExcess: true, ConnectionCost: connectionCost,
}

// SetMQTT is SetSubmit for a submit with an MQTT part. Any role has MQTT sessions, and only a gateway writes.
func (r *Request) SetMQTT(id *Identity, m *wire.Submit) {
	size := 128 + len(m.MQTT)
	for i := range m.Writes {
		size += m.Writes[i].Size()
	}
	r.buffer = spare.Sized(size)
	r.frameType, r.body, r.forbidden, r.submit = wire.TypeSubmit, m.AppendBody(*r.buffer), false, *m
	r.needs = 0
	r.noteSubmit(id)
	r.checks = wire.IsMQTTCheck(m.MQTT)
	if id.mayWrite() != nil {
		r.denied = 1<<len(m.Writes) - 1
	}
}

// MayWrite reports whether this Core lets an identity write to a topic. It needs no lock.
func (c *Core) MayWrite(id *Identity, topic []byte) bool {
	return id.Role == Gateway && id.covers(topic) && !c.Barred(topic)
}

// MayRead reports whether this Core lets an identity read a prefix. It needs no lock.
func (c *Core) MayRead(id *Identity, prefix []byte) bool {
	if !id.Reads() || id.Role == Gateway && c.config.Group.Several() && !c.isCommand(prefix) {
		return false
	}
	return id.coversReading(prefix)
}

// IsCommand reports whether all the topics of a prefix are known to be for commands. It needs no lock.
func (c *Core) IsCommand(prefix []byte) bool {
	return c.isCommand(prefix) || len(c.config.Commands) == 0 && within(prefix, defaultCommands)
}
