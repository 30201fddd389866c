package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"corvale.example/harrowgate/internal/proto/mqtt"
)

// From format 5 on, an MQTT write whose first header is MQTTRetainHeader also becomes its topic's retained message.

// KindMQTTRetained lists retained messages, and changes nothing. Its body is an MQTTRetainedQuery, and the MQTT part of its Answer an MQTTRetainedPage.
const KindMQTTRetained Kind = 22

const (
	// MQTTRetainHeader marks a record that was published with RETAIN. Its value is "true".
	MQTTRetainHeader = "mqtt-retain"
	// MaxMQTTRetained bounds a retained message's topic, headers and payload together, so that it fits an answer.
	MaxMQTTRetained = 60 << 10
	// RefusedMQTTRetained is why a message is refused for which the retained ones have no room.
	RefusedMQTTRetained = 65
)

var retainHeader = Headers(nil).Add([]byte(MQTTRetainHeader), []byte("true"))

// MQTTRetainHeaders returns the headers with which those of a retained message begin.
func MQTTRetainHeaders() Headers { return bytes.Clone(retainHeader) }

// IsMQTTRetained reports whether the headers begin so.
func (h Headers) IsMQTTRetained() bool { return bytes.HasPrefix(h, retainHeader) }

// An MQTTRetainedQuery asks for the retained messages that match a filter, in order of topic.
//
//	| reads after 8 | max bytes 2 | filter length 1 | filter | after length 1 | after | [1, if it merges] |
type MQTTRetainedQuery struct {
	// ReadsAfter is where the subscriber stands in the log. A later message is left out while the log has its record.
	ReadsAfter Commit
	MaxBytes   uint16 // of the page, unless its first message is larger
	// Merges, from format 6 on, says that the edge will compare the answers of several groups. It is then also given,
	// without a payload, each message that has cleared its topic, has expired or would be left out.
	Merges bool
	Filter string
	After  string // the last page's Next, or empty
}

// Append appends it.
func (m *MQTTRetainedQuery) Append(b []byte) []byte {
	b = AppendText(AppendText(le.AppendUint16(AppendU64(b, m.ReadsAfter), m.MaxBytes), m.Filter), m.After)
	if m.Merges {
		b = append(b, 1)
	}
	return b
}

// Decode reads it.
func (m *MQTTRetainedQuery) Decode(b []byte) error {
	c := NewCursor(b)
	*m = MQTTRetainedQuery{ReadsAfter: c.Commit(), MaxBytes: c.U16(), Filter: string(c.Text()), After: string(c.Text())}
	m.Merges = c.Len() > 0 && c.U8() != 0
	if _, valid := mqtt.Prefix(m.Filter); !valid {
		return fmt.Errorf("%w: %q is not an MQTT filter", ErrMalformed, m.Filter)
	}
	return c.Finish("query for retained messages")
}

// An MQTTRetainedPage answers such a query.
//
//	| next length 1 | next | messages |
//	message: | commit 8 | session 8 | [time 8] | expiry | headers length | headers | topic length 1 | topic | payload length | payload |
type MQTTRetainedPage struct {
	Next     string   // the last topic that was looked at, or empty if there are no more
	Messages []Record // with only those fields
	// Dated says that the messages have times, as they do if the query merges. It is not sent, so set it before Decode.
	Dated bool
}

// MQTTRetainedOverhead is the most that a message takes in a page beside its topic, headers and payload.
const MQTTRetainedOverhead = 41

// Append appends it.
func (m *MQTTRetainedPage) Append(b []byte) []byte {
	b = AppendText(b, m.Next)
	for i := range m.Messages {
		r := &m.Messages[i]
		b = AppendU64(AppendU64(b, r.Commit), r.Session)
		if m.Dated {
			b = le.AppendUint64(b, uint64(r.Time))
		}
		b = binary.AppendUvarint(b, r.Expiry)
		b = appendCounted(AppendText(appendCounted(b, r.Headers), r.Topic), r.Payload)
	}
	return b
}

// Decode reads it, and then aliases its argument.
func (m *MQTTRetainedPage) Decode(b []byte) error {
	c := NewCursor(b)
	*m = MQTTRetainedPage{Next: string(c.Text()), Dated: m.Dated}
	for c.Len() > 0 && !c.Short() {
		r := Record{Commit: c.Commit(), Session: c.SessionID()}
		if m.Dated {
			r.Time = int64(c.U64())
		}
		r.Extras, r.Topic, r.Payload = c.packedExtras(), c.Text(), c.counted()
		m.Messages = append(m.Messages, r)
	}
	return c.Finish("page of retained messages")
}
