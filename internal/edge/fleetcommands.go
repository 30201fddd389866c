package edge

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// defaultCommands stands for Config.Commands in a cluster of one group, which need not set that.
var defaultCommands = []string{"commands/"}

// A fleetRequest is the part of a Request that only one about a fleet command has.
type fleetRequest struct {
	topics string // of a part, a prefix of them all
	denial string // why its sender may not make it, or ""
	flow   uint64 // of its wake-ups
}

// SetFleet makes r a request about a fleet command.
func (r *Request) SetFleet(id *Identity, m *wire.FleetRequest) error {
	return r.Parse(id, m.Append(nil))
}

// parseFleet checks the rights to a part's topics, and puts the sender's rights into the
// request. Only the cluster knows the topics of a command that has been sent.
func (r *Request) parseFleet(id *Identity) error {
	var m wire.FleetRequest
	if err := m.Decode(r.body); err != nil {
		return err
	}
	r.summary = summary{kind: wire.KindFleet, id: m.Token, bulk: m.Op == wire.FleetSend}
	r.recipients, r.few = m.Part.Count, m.Part.Total <= fewRecipients
	r.fleet = &fleetRequest{topics: string(m.Part.Topic.Before), flow: reads.FlowOf([]byte(id.Name), m.Headers)}
	switch {
	case m.Op == wire.FleetSend && id.Role != Gateway:
		r.fleet.denial = fmt.Sprintf("only a gateway may send a command, and %q has the role %s", id.Name, id.Role)
	case m.Op == wire.FleetCancel && id.Role == Consumer:
		r.fleet.denial = fmt.Sprintf("%q has the role consumer, which may not cancel a command", id.Name)
	case m.Op == wire.FleetSend:
		if err := m.Part.Check(); err != nil {
			return err
		}
		r.fleet.denial = id.checkPart(&m.Part)
	}
	if m.Rights = wire.PrefixesOf(id.Topics); len(id.Topics) == 0 {
		m.Rights = wire.PrefixesOf([]string{""})
	}
	r.body = wire.Frame(m.Append(nil)).Body()
	return nil
}

// checkPart returns why the identity lacks the right to one of a part's topics, or "".
func (id *Identity) checkPart(p *wire.FleetPart) (denial string) {
	if id.covers(p.Topic.Before) {
		return ""
	}
	var space [wire.MaxTopic]byte
	for _, name := range p.Names.All() {
		if topic := p.Topic.AppendTopic(space[:0], name); !id.covers(topic) {
			return fmt.Sprintf("%q has no right to the topic %q", id.Name, string(topic))
		}
	}
	return ""
}

// refusesFleet reports whether this edge has turned down a request about a fleet command by itself.
func (c *Core) refusesFleet(now time.Duration, conn *Conn, r *Request, asker Asker) bool {
	id, commands := &conn.identity, c.config.Commands
	if len(commands) == 0 {
		commands = defaultCommands
	}
	meetsCommands := func(right string) bool {
		return slices.ContainsFunc(commands, func(prefix string) bool { return strings.HasPrefix(prefix, right) || strings.HasPrefix(right, prefix) })
	}
	reason := r.fleet.denial
	switch {
	case reason != "":
	case r.bulk && !within([]byte(r.fleet.topics), commands):
		reason = fmt.Sprintf("in this cluster a command's topic must begin with one of %q", commands)
	case len(id.Topics) > 0 && !slices.ContainsFunc(id.Topics, meetsCommands):
		reason = fmt.Sprintf("%q has no right to any topic of commands", id.Name)
	case c.config.Group.Index != 0 && id.Role == Gateway:
		reason = fmt.Sprintf("only a gateway of the first group can deal with commands: name it %q", id.Name+wire.GroupSuffix+"0")
	case c.config.Group.Index != 0:
		c.Fail(now, conn, &wire.Error{Code: wire.CodeBusy, Text: "this edge had not heard of the first group, which has the commands"})
		return true
	default:
		return false
	}
	c.refused.request(conn, []byte(r.fleet.topics), reason)
	asker.Answer(&wire.FleetAnswer{Token: r.id, Result: wire.Forbidden, Data: []byte(reason)})
	return true
}

// abandoned reports whether cmd is a request about a fleet command from a connection that has closed. Nobody could
// hear its answer, and its sender repeats it on the next connection, so copies would pile up before a slow log.
func (cmd *command) abandoned() bool { return cmd.kind == wire.KindFleet && cmd.conn.closed }

// HandOver asks the log for permits, and then calls done with an answer that it may keep.
// done must neither block nor call the Core.
func (c *Core) HandOver(now time.Duration, list wire.HandOver, done func(*wire.FleetAnswer)) {
	c.Errand(now, &wire.Command{Kind: wire.KindHandOver, Body: list}, func(m wire.Message) {
		kept := wire.FleetAnswer{Result: wire.RetryLater}
		if a, ok := m.(*wire.FleetAnswer); ok {
			kept = *a
			kept.Data = slices.Clone(a.Data)
		}
		done(&kept)
	})
}

// ProbeHandOver asks the primary, outside the log, whether the report of a read would change nothing.
// done must neither block nor call the Core.
func (c *Core) ProbeHandOver(now time.Duration, report wire.HandOver, done func(needless bool)) {
	c.Uplink.Add(now, uplink.ProbeClass, &wire.Command{Kind: wire.KindHandOver, Body: report}, errand(func(m wire.Message) {
		a, ok := m.(*wire.FleetAnswer)
		done(ok && a.Result == wire.OK)
	}))
}
