package mqttconn

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file turns the properties of an MQTT 5 message into a write's headers and expiry, and a record's back into properties.

// User properties whose names begin with ownProperties pass between a client and the edge. They are never
// stored, since a client may hand on what it was sent, and no stored header can pose as one.
const (
	ownProperties    = "harrowgate-"
	tagProperty      = ownProperties + "tag"
	commitProperty   = ownProperties + "commit"
	groupProperty    = ownProperties + "group"
	viewProperty     = ownProperties + "view"
	releasedProperty = ownProperties + "released"
	expiredProperty  = ownProperties + "expired"
	escapedProperty  = ownProperties + "escaped"
)

// isReserved reports whether a name is neither stored from a user property nor delivered as one.
func isReserved(name []byte) bool {
	return bytes.HasPrefix(name, []byte(ownProperties)) || string(name) == wire.MQTTRetainHeader
}

// A standardHeader stores one of the properties that MQTT 5 defines. A user property is stored under its own name.
type standardHeader struct {
	id   mqtt.Property
	name string
}

var standardHeaders = [...]standardHeader{
	{mqtt.PayloadFormat, "mqtt-payload-format"}, {mqtt.ContentType, "mqtt-content-type"},
	{mqtt.ResponseTopic, "mqtt-response-topic"}, {mqtt.CorrelationData, "mqtt-correlation-data"},
}

// textFormat is the header's value for a Payload Format Indicator of 1. One of 0 is the default, and is not stored.
const textFormat = "utf-8"

// maxAliases is the Topic Alias Maximum.
const maxAliases = 16

// resolveAlias gives a message that has only an alias its topic.
func (pub *publisher) resolveAlias(p *mqtt.Packet) *mqtt.Error {
	switch {
	case p.Alias == 0:
	case p.Alias > maxAliases:
		return mqtt.Errorf(mqtt.BadAlias, "topic alias %d is above the maximum of %d", p.Alias, maxAliases)
	case len(p.Topic) == 0 && pub.aliases[p.Alias] == nil:
		return mqtt.Errorf(mqtt.ProtocolError, "topic alias %d has not been given a topic", p.Alias)
	case len(p.Topic) == 0:
		p.Topic = pub.aliases[p.Alias]
	default:
		if pub.aliases == nil {
			pub.aliases = map[uint16][]byte{}
		}
		pub.aliases[p.Alias] = slices.Clone(p.Topic[:min(len(p.Topic), wire.MaxTopic+1)]) // one byte over the limit is enough to refuse it
	}
	return nil
}

// takeProperties sets a message's headers, expiry and tag.
func (pub *publisher) takeProperties(m *message, list mqtt.PropertyList) *mqtt.Error {
	for f := range list.All() {
		standard := slices.IndexFunc(standardHeaders[:], func(h standardHeader) bool { return h.id == f.ID })
		switch {
		case f.ID == mqtt.MessageExpiry:
			m.Expiry = max(1, pub.config.ExpiryClock(pub.now)+uint64(f.Number)*1000)
		case f.ID == mqtt.PayloadFormat && f.Number == 0:
		case f.ID == mqtt.PayloadFormat:
			m.Headers = m.Headers.Add([]byte(standardHeaders[standard].name), []byte(textFormat))
		case standard >= 0:
			m.Headers = m.Headers.Add([]byte(standardHeaders[standard].name), f.Value)
		case f.ID != mqtt.UserProperty:
		case string(f.Name) == tagProperty:
			tag, err := strconv.ParseUint(string(f.Value), 10, 64)
			if err != nil || tag == 0 {
				return mqtt.Errorf(mqtt.Unsupported, "%s must be a whole number from 1 to 2^64-1, not %.40q", tagProperty, f.Value)
			}
			m.tag = tag
		case !isReserved(f.Name):
			m.Headers = m.Headers.Add(f.Name, f.Value)
		}
	}
	return nil
}

// appendHeaders appends a record's headers as properties. It reports whether it had to escape any text.
func appendHeaders(list mqtt.PropertyList, r *wire.Record) (_ mqtt.PropertyList, escaped bool) {
	var given [len(standardHeaders)]bool // each may come only once
	for name, value := range r.Headers.All() {
		i := slices.IndexFunc(standardHeaders[:], func(h standardHeader) bool { return h.name == string(name) })
		switch {
		case i >= 0 && !given[i] && isValid(standardHeaders[i].id, value, r.Payload):
			list, given[i] = list.Add(mqtt.Field{ID: standardHeaders[i].id, Number: 1, Value: value}), true
		case !isReserved(name):
			name, inName := mqtt.EscapeText(name)
			value, inValue := mqtt.EscapeText(value)
			list, escaped = list.Add(mqtt.Field{ID: mqtt.UserProperty, Name: name, Value: value}), escaped || inName || inValue
		}
	}
	return list, escaped
}

// isValid reports whether a client must accept a header's value as a standard property. Any writer can set any header.
func isValid(id mqtt.Property, value, payload []byte) bool {
	var escaped bool
	switch id {
	case mqtt.PayloadFormat:
		return string(value) == textFormat && utf8.Valid(payload)
	case mqtt.ContentType:
		_, escaped = mqtt.EscapeText(value)
	case mqtt.ResponseTopic:
		_, escaped = mqtt.EscapeText(value)
		escaped = escaped || mqtt.HasWildcard(value) || len(value) == 0
	default:
	}
	return !escaped
}

func appendOwn(list mqtt.PropertyList, name, value string) mqtt.PropertyList {
	return list.Add(mqtt.Field{ID: mqtt.UserProperty, Name: []byte(name), Value: []byte(value)})
}

// propertiesOf returns what a message says of its record, which still lasts so long if it has an expiry.
func propertiesOf(list mqtt.PropertyList, r *wire.Record, left time.Duration, topicEscaped bool) mqtt.PropertyList {
	list, escaped := appendHeaders(list, r)
	switch {
	case r.Expired:
		list = appendOwn(list, expiredProperty, "true")
	case r.Expires != 0:
		// Rounding up would let a bridge hand it on late. Some servers take 0 for no limit.
		list = list.Add(mqtt.Field{ID: mqtt.MessageExpiry, Number: uint32(min(cmp.Or(left/time.Second, 1), math.MaxUint32))})
	}
	if escaped || topicEscaped {
		list = appendOwn(list, escapedProperty, "true")
	}
	return list
}
