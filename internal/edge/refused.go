package edge

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/proto/wire"
)

// maxUntaken bounds the refusals that wait for the host. It takes them after each event, which has far fewer.
const maxUntaken = 1 << 14

const noRightToRead = "the credential has no right to read this prefix"

// A Refused is one refusal of a credential, or the end of one of its connections.
type Refused struct {
	Credential string
	From       netip.Addr
	Ended      bool
	refusals.Refusal
}

// refusedList has what the Core has refused, or heard that the log has, until the host takes it.
type refusedList []Refused

// TakeRefused returns the refusals since its last call.
func (c *Core) TakeRefused() (list []Refused) {
	list, c.refused = c.refused, nil
	return list
}

func (l *refusedList) add(id *Identity, terms *Terms, topic []byte, reason string) {
	if terms.Door != "" && len(*l) < maxUntaken {
		*l = append(*l, Refused{strings.Clone(id.Name), id.From, false, refusals.Refusal{Door: terms.Door, Topic: string(topic), Reason: reason}})
	}
}

// connection notes why the Core closes one. That is also a refusal, unless its client is only to try again.
func (l *refusedList) connection(conn *Conn, reason *wire.Error) {
	if reason == nil {
		l.ended(conn, "the edge closed it")
	} else if l.ended(conn, reason.Text); reason.Code != wire.CodeBusy {
		l.add(&conn.identity, conn.terms, nil, reason.Text)
	}
}

// ended notes the end of a gateway's connection.
func (l *refusedList) ended(conn *Conn, why string) {
	id, door := &conn.identity, conn.terms.Door
	if !conn.closed && !conn.visits && id.Role == Gateway && door != "" && len(*l) < maxUntaken {
		*l = append(*l, Refused{id.Name, id.From, true, refusals.Refusal{Door: door, Reason: cmp.Or(why, "the client or the network ended it")}})
	}
}

// request notes a refused one. The MQTT door notes its own, since it knows the client's topics and filters.
func (l *refusedList) request(conn *Conn, topic []byte, reason string) {
	if conn.terms != MQTTTerms {
		l.add(&conn.identity, conn.terms, topic, reason)
	}
}

// noteRefusals follows the log's answer to a command, whose body is the uplink's copy.
func (c *Core) noteRefusals(cmd *command, body []byte, m wire.Message) {
	switch m := m.(type) {
	case *wire.Answer:
		if cmd.kind == wire.KindSubmit && slices.ContainsFunc(m.Replies, func(r wire.Reply) bool { return r.Result == wire.Refused }) {
			c.noteRefusedWrites(cmd, body, m)
		}
	case *wire.Positioned:
		if m.Result == wire.Forbidden || m.Result == wire.Refused || m.Result == wire.Conflict {
			var sent wire.Position
			if cmd.brief {
				body = cmd.whole
			}
			_ = sent.Decode(body) // the request has been checked
			c.refused.request(cmd.conn, sent.Prefix, "an operation on the position "+string(sent.Name)+" was answered "+m.Result.String())
		}
	case *wire.FleetAnswer:
		if m.Result != wire.OK && m.Result != wire.RetryLater && m.Result != wire.NotFound && (cmd.bulk || m.Result == wire.Forbidden) {
			c.refused.request(cmd.conn, nil, "a fleet command: "+string(m.Data))
		}
	}
}

func (c *Core) noteRefusedWrites(cmd *command, body []byte, m *wire.Answer) {
	var sent wire.Submit
	if sent.Decode(c.commands.unpack(cmd, body)) != nil {
		return
	}
	for i, reply := range m.Replies {
		// A receipt's replies may be for writes that this command does not have.
		if at := m.First + wire.RequestNum(i) - sent.First; reply.Result == wire.Refused && at < wire.RequestNum(len(sent.Writes)) {
			c.refused.request(cmd.conn, sent.Writes[at].Topic, wire.WhyRefused(reply.Offset))
		}
	}
}
