package broker

import (
	"cmp"
	"strings"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/least"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A client that restarts without its state never releases the packet ids that its session holds. They
// stay, since the client may yet repeat those messages. From format 5 on the operator is told of a session that has many.

// A ForgetfulClient is an MQTT client whose session holds at least half as many packet ids as it may.
type ForgetfulClient struct {
	Credential, Client string // Client is the start of its identifier
	Held, Limit        int
}

// mqttLabel names the client of such a session. It is empty in any other.
type mqttLabel struct{ credential, client string }

func (s *mqttSession) isForgetful() bool {
	return s.persistent && len(s.Held) >= wire.MQTTHeldLimit(wire.Format5)/2
}

// noteForgetful follows each change to a session.
func (m *mqttSessions) noteForgetful(ref flat.Ref) {
	switch s := m.table.At(ref); {
	case s.label.credential == "":
		delete(m.forgetful, ref)
	case !s.isForgetful():
		m.table.Edit(ref).label = mqttLabel{}
		delete(m.forgetful, ref)
	case m.forgetful == nil:
		m.forgetful = map[flat.Ref]struct{}{ref: {}}
	default:
		m.forgetful[ref] = struct{}{}
	}
}

// ForgetfulClients returns how many such clients there are, and at most so many of them, with the fullest session first.
func (b *Broker) ForgetfulClients(most int) (count int, fullest []ForgetfulClient) {
	all := func(yield func(ForgetfulClient) bool) {
		for ref := range b.mqtt.forgetful {
			s := b.mqtt.table.At(ref)
			if !yield(ForgetfulClient{s.label.credential, s.label.client, len(s.Held), wire.MQTTHeldLimit(b.format)}) {
				return
			}
		}
	}
	return len(b.mqtt.forgetful), least.Of(all, most, func(a, b ForgetfulClient) int {
		return cmp.Or(cmp.Compare(b.Held, a.Held), strings.Compare(a.Credential, b.Credential), strings.Compare(a.Client, b.Client))
	})
}
