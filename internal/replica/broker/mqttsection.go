package broker

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// mqttSection is the MQTT sessions in a checkpoint.
//
//	| horizon | records | sessions, least recently used first |
//	session: | key 16 | client 8 | nonce 16 | connection | horizon | number | refused | used |
//	         | persistent | fences | the wire.MQTTSession |
//	         | from format 4 on: ended | ousted connection | its number | expiry | review |
//	         | flags: left 1, lapses 2 | owner | gateway | clock, if it lapses |
//	         | from format 5 on: refused for their tags | tags | label: credential | client |
var mqttSection = section{
	name: "mqtt", since: wire.Format3,
	capture: func(b *Broker) image {
		horizon, records, format := b.mqtt.horizon, b.mqtt.records, b.format
		if b.mqtt.table.Len() == 0 && horizon == 0 && records == 0 {
			return image{}
		}
		view := b.mqtt.table.Freeze()
		return image{release: view.Release, write: func(e *flat.Encoder) {
			e.Uints(uint64(horizon), records, uint64(view.Len()))
			var part []byte
			for key, s := range view.All() {
				e.Raw(key[:])
				e.Word(s.client)
				e.Raw(s.nonce[:])
				e.Uints(uint64(s.connection), uint64(s.horizon), s.number, uint64(s.refused), uint64(s.used))
				e.Bool(s.persistent)
				e.Bool(s.fences)
				part = s.Append(part[:0])
				e.Bytes(part)
				if format >= wire.Format4 {
					e.Bool(s.ended)
					e.Uints(uint64(s.ousted.connection), s.ousted.number, uint64(s.term.expiry), uint64(s.term.review))
					e.Uint(uint64(wire.Flag(s.term.left, 1) | wire.Flag(s.term.lapses, 2)))
					e.Bytes([]byte(s.term.owner))
					e.Bool(s.term.gateway)
					if s.term.lapses {
						e.Uint(uint64(s.term.clock))
					}
				}
				if format >= wire.Format5 {
					e.Uint(uint64(s.refusedTag))
					s.tags.encode(e)
					e.Bytes([]byte(s.label.credential))
					e.Bytes([]byte(s.label.client))
				}
			}
		}}
	},
	load: func(b *Broker, d *flat.Decoder) {
		m := &b.mqtt
		m.horizon, m.records = wire.SessionID(d.Uint()), d.Uint()
		for range d.List("MQTT sessions", MaxMQTTSessions+1) {
			key := d.Key()
			s := mqttSession{
				client: d.Word(), nonce: d.Key(), connection: wire.SessionID(d.Uint()), horizon: wire.SessionID(d.Uint()), number: d.Uint(),
				refused: uint16(d.AtMost("refusals", math.MaxUint16)), used: time.Duration(bounded(d)), persistent: d.Bool(), fences: d.Bool(),
			}
			if s.Decode(d.Bytes("an MQTT session", math.MaxUint16)) != nil || m.table.Find(&key) != 0 {
				d.Fail("an MQTT session is malformed, or appears twice")
				return
			}
			if b.format >= wire.Format4 {
				s.ended, s.ousted = d.Bool(), mqttOusted{wire.SessionID(d.Uint()), d.Uint()}
				s.term = loadMQTTTerm(d)
			}
			if b.format >= wire.Format5 {
				s.refusedTag = uint16(d.AtMost("refusals", math.MaxUint16))
				s.tags.decode(d)
				s.label = mqttLabel{string(text(d)), string(text(d))}
			}
			m.restore(&key, &s)
		}
	},
}

func loadMQTTTerm(d *flat.Decoder) mqttTerm {
	term := mqttTerm{expiry: uint32(d.AtMost("an expiry", math.MaxUint32)), review: time.Duration(bounded(d))}
	flags := d.AtMost("the flags of an MQTT session", 3)
	term.left, term.lapses, term.owner, term.gateway = flags&1 != 0, flags&2 != 0, string(text(d)), d.Bool()
	if term.lapses {
		term.clock = time.Duration(bounded(d))
	}
	return term
}
