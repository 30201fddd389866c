package sim

import (
	"encoding/binary"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// learnMQTT adds the records of an MQTT client's command to the history.
func (o *oracle) learnMQTT(e vsr.Entry, cmd *wire.Command, frame wire.Frame) {
	i := slices.IndexFunc(o.w.mqtt, func(c *mqttClient) bool { return c.identity.Name == string(cmd.Name) })
	var submit wire.Submit
	var answer wire.Answer
	for _, c := range o.w.mqtt {
		if renewal := new(wire.MQTTRenewal); c.will != nil && o.ownerOf(c.identity.Name) == o && cmd.Kind == wire.KindMQTTLease && renewal.Decode(cmd.Body) == nil {
			c.will.learnRenewal(e, renewal)
		}
	}
	if i < 0 || cmd.Kind != wire.KindSubmit {
		return
	}
	if cmd.DecodeSubmit(&submit) != nil || frame == nil || answer.Decode(frame.Body()) != nil {
		o.w.failf("op %d holds an MQTT command or gives an answer that is malformed", e.Op)
	}
	o.w.count("mqtt: command answered "+answer.Result.String(), 1)
	if will := o.w.mqtt[i].will; will != nil {
		will.learnCommand(e, &submit, &answer)
	}
	for j, reply := range answer.Replies {
		if reply.Result != wire.Applied {
			o.w.count("mqtt: write "+reply.Result.String(), 1)
			continue
		}
		logged, c := submit.Writes[j], o.w.mqtt[i]
		extras := wire.Extras{Expiry: logged.Expiry, Headers: slices.Clone(logged.Headers)}
		wr := &write{
			Write: wire.Write{Topic: slices.Clone(logged.Topic), Payload: slices.Clone(logged.Payload), Extras: extras}, device: c.device,
			commit: reply.Commit, offset: reply.Offset, session: submit.Session, request: submit.First + wire.RequestNum(j), at: o.w.now, logTime: e.Time,
		}
		if reply.Commit <= o.lastRecord() || reply.Offset != o.nextOffset(string(wr.Topic), reply.Offset) {
			o.w.failf("a message of %s has commit %d and offset %d, out of sequence", cmd.Name, reply.Commit, reply.Offset)
		}
		o.records = append(o.records, wr)
		o.offsets[string(wr.Topic)]++
		c.checkStored(wr)
	}
}

// checkStored requires that QoS 2 or a tag stores a message once, QoS 2 in order, and otherwise QoS 1 once for each time that it was sent.
func (c *mqttClient) checkStored(wr *write) {
	if wr.request == wire.MQTTWillRequest {
		c.checkWill(wr)
		return
	}
	if c.will != nil && c.will.stored && wr.session == c.will.connection {
		c.w.failf("record %d of %s follows the will of its connection", wr.commit, c.identity.Name)
	}
	c.stored++
	if c.identical {
		if c.stored > len(c.messages) {
			c.w.failf("%s has published %d messages, and record %d is one more", c.identity.Name, len(c.messages), wr.commit)
		}
		return
	}
	m := c.messages[binary.LittleEndian.Uint32(wr.Payload[4:])]
	m.stored, c.records[wr.commit] = m.stored+1, m
	if m.lasts != 0 {
		c.device.expireIn(wr, m.lasts) // the edge had it by now
	}
	if m.stored > m.sent || (c.qos == 2 || m.tagged) && m.stored > 1 {
		c.w.failf("message %d of %s is stored again as record %d", m.number, c.identity.Name, wr.commit)
	}
	if c.qos == 2 && !c.shuffles && m.number < c.lastStored {
		c.w.failf("message %d of %s is stored after its message %d", m.number, c.identity.Name, c.lastStored)
	}
	c.lastStored = m.number
}
