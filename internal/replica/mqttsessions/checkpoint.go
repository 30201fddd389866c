package mqttsessions

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
)

// Capture returns what writes the sessions into a checkpoint, on any goroutine, and what to call afterwards. Both are nil if there is nothing to write.
//
//	| horizon | records | sessions, least recently used first |
//	session: | key 16 | client 8 | nonce 16 | connection | horizon | number | refused | used |
//	         | persistent | fences | the wire.MQTTSession |
//	         | from format 4 on: ended | ousted connection | its number | expiry | review |
//	         | flags: left 1, lapses 2, extra 4 | owner | gateway | clock, if it lapses |
//	         | from format 5 on: refused for their tags | tags | label: credential | client | cut |
//	         | from format 8 on: role |
func (t *Table) Capture(format wire.Format) (write func(*flat.Encoder), release func()) {
	horizon, records := t.horizon, t.records
	if t.table.Len() == 0 && horizon == 0 && records == 0 {
		return nil, nil
	}
	view := t.table.Freeze()
	return func(e *flat.Encoder) {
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
			if format.Has(rule.MQTTConnectionTracking) {
				e.Bool(s.ended)
				e.Uints(uint64(s.ousted.connection), s.ousted.number, uint64(s.term.expiry), uint64(s.term.review))
				e.Uint(uint64(wire.Flag(s.term.left, 1) | wire.Flag(s.term.lapses, 2) | wire.Flag(s.extra, 4)))
				e.Bytes([]byte(s.term.owner))
				e.Bool(s.term.gateway)
				if s.term.lapses {
					e.Uint(uint64(s.term.clock))
				}
			}
			if format.Has(rule.MQTTTags) {
				e.Uint(uint64(s.refusedTag))
				s.tags.encode(e)
				e.Bytes([]byte(s.label.credential))
				e.Bytes([]byte(s.label.client))
				e.Bool(s.cut)
			}
			if format.Has(rule.MQTTRolesApart) {
				e.Uint(uint64(s.role))
			}
		}
	}, view.Release
}

// Load reads what Capture wrote into an empty table.
func (t *Table) Load(d *flat.Decoder, format wire.Format) {
	t.horizon, t.records = wire.SessionID(d.Uint()), d.Uint()
	for range d.List("MQTT sessions", capacity.MaxGateways+1) {
		key := d.Key()
		s := session{
			client: d.Word(), nonce: d.Key(), connection: wire.SessionID(d.Uint()), horizon: wire.SessionID(d.Uint()), number: d.Uint(),
			refused: uint16(d.AtMost("refusals", math.MaxUint16)), used: duration(d), persistent: d.Bool(), fences: d.Bool(),
		}
		if s.Decode(d.Bytes("an MQTT session", math.MaxUint16)) != nil || t.table.Find(&key) != 0 {
			d.Fail("an MQTT session is malformed, or appears twice")
			return
		}
		if format.Has(rule.MQTTConnectionTracking) {
			s.ended, s.ousted = d.Bool(), oustedConnection{wire.SessionID(d.Uint()), d.Uint()}
			s.term, s.extra = loadTerm(d)
		}
		if format.Has(rule.MQTTTags) {
			s.refusedTag = uint16(d.AtMost("refusals", math.MaxUint16))
			s.tags.decode(d)
			s.label, s.cut = label{text(d), text(d)}, d.Bool()
		}
		if format.Has(rule.MQTTRolesApart) {
			s.role = role(d.AtMost("a role", uint64(consumerRole)))
		}
		t.restore(&key, &s)
	}
}

func loadTerm(d *flat.Decoder) (_ term, extra bool) {
	term := term{expiry: uint32(d.AtMost("an expiry", math.MaxUint32)), review: duration(d)}
	flags := d.AtMost("the flags of an MQTT session", 7)
	term.left, term.lapses, term.owner, term.gateway = flags&1 != 0, flags&2 != 0, text(d), d.Bool()
	if term.lapses {
		term.clock = duration(d)
	}
	return term, flags&4 != 0
}

func duration(d *flat.Decoder) time.Duration { return time.Duration(d.AtMost("a time", math.MaxInt64)) }

func text(d *flat.Decoder) string { return string(d.Bytes("a name", math.MaxUint8)) }
