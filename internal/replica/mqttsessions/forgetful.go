package mqttsessions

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

// label names the client of such a session. It is empty in any other.
type label struct{ credential, client string }

func (s *session) isForgetful() bool {
	return s.persistent && len(s.Held) >= wire.MQTTHeldLimit(wire.Format5)/2
}

// noteForgetful follows each change to a session.
func (t *Table) noteForgetful(ref flat.Ref) {
	switch s := t.table.At(ref); {
	case s.label.credential == "":
		delete(t.forgetful, ref)
	case !s.isForgetful():
		t.table.Edit(ref).label = label{}
		delete(t.forgetful, ref)
	case t.forgetful == nil:
		t.forgetful = map[flat.Ref]struct{}{ref: {}}
	default:
		t.forgetful[ref] = struct{}{}
	}
}

// ForgetfulClients returns how many such clients there are, and at most so many of them, with the fullest session first.
func (t *Table) ForgetfulClients(most int) (count int, fullest []ForgetfulClient) {
	all := func(yield func(ForgetfulClient) bool) {
		for ref := range t.forgetful {
			s := t.table.At(ref)
			if !yield(ForgetfulClient{s.label.credential, s.label.client, len(s.Held), wire.MQTTHeldLimit(wire.Format5)}) {
				return
			}
		}
	}
	return len(t.forgetful), least.Of(all, most, func(a, b ForgetfulClient) int {
		return cmp.Or(cmp.Compare(b.Held, a.Held), strings.Compare(a.Credential, b.Credential), strings.Compare(a.Client, b.Client))
	})
}
