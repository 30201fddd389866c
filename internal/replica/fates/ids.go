package fates

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// From format 6 on, a command takes its id only for the topics that its sender has the right to. So a device
// cannot use up the id that the control room is about to use, and several senders' commands may have one id.

// reachOf returns summary.reach for a call's new command.
func reachOf(call Call) (reach int) {
	before := call.Part.Topic.Before
	for call.Format.Has(rule.FleetIDsBySender) && reach <= len(before) && !call.Rights.Cover(before[:reach]) {
		reach++
	}
	return reach
}

// claims reports whether the command takes its id from others whose topics begin so.
func (c *summary) claims(before string) bool {
	return c.reach <= len(c.before) && strings.HasPrefix(before, c.before[:c.reach])
}

// isNarrow reports whether its sender lacked the right to the whole first level of its topic.
func (c *summary) isNarrow() bool {
	level, _, _ := strings.Cut(c.before, "/")
	return !c.claims(level + "/")
}

// isSparedBy reports whether a cancellation says that it means another command: see wire.FleetRequest.Page.
func (c *summary) isSparedBy(call Call) bool {
	return call.Format.Has(rule.FleetIDsBySender) && call.List == 0 && call.Page != 0 && call.Page != wire.MarkOf(c.digest) && c.sender != string(call.Sender)
}

// own returns the caller's own command of the call's id, or nil.
func (t *Table) own(call Call) *command {
	return first(t.byID[string(call.ID)], func(c *command) bool { return c.sender == string(call.Sender) })
}

func first(list []*command, matches func(*command) bool) *command {
	if at := slices.IndexFunc(list, matches); at >= 0 {
		return list[at]
	}
	return nil
}

// target returns the command that a part belongs to or conflicts with, or nil if it begins a new one.
func (t *Table) target(call Call) *command {
	if c := t.own(call); c != nil {
		return c
	}
	before := string(call.Part.Topic.Before)
	return first(t.byID[string(call.ID)], func(c *command) bool {
		return c.claims(before) || c.digest == call.Part.Digest && c.before == before && c.after == string(call.Part.Topic.After)
	})
}

// meant returns the command that a call is about, or nil. Unless the call names the sender, that is the caller's own, or else the one that
// claims the topics of all others which the caller may operate on. If there is no such one, it returns any, and reports that.
func (t *Table) meant(call Call) (_ *command, ambiguous bool) {
	list := t.byID[string(call.ID)]
	if call.Op == wire.FleetSend {
		return t.target(call), false
	} else if len(call.SentBy) > 0 {
		return first(list, func(c *command) bool { return c.sender == string(call.SentBy) }), false
	} else if c := t.own(call); c != nil || len(list) == 0 {
		return c, false
	}
	allowed := slices.DeleteFunc(slices.Clone(list), func(c *command) bool { return !c.allows(call.Sender, call.Rights) })
	if len(allowed) == 0 {
		return list[0], false
	}
	widest := slices.MinFunc(allowed, func(a, b *command) int { return a.reach - b.reach })
	return widest, slices.ContainsFunc(allowed, func(c *command) bool { return c != widest && !widest.claims(c.before) })
}

// senders lists, for an error's text, the first few senders of the commands with a call's id that the caller may operate on.
func (t *Table) senders(call Call) string {
	const most = 10
	var names []string
	for _, c := range t.byID[string(call.ID)] {
		if len(names) < most && c.total != 0 && c.allows(call.Sender, call.Rights) {
			names = append(names, strconv.Quote(c.sender))
		}
	}
	return strings.Join(names, ", ")
}

func (t *Table) severalHaveID(call Call) string {
	return "commands of several senders have this id, so name the sender that you mean: " + t.senders(call)
}

// noneOfSender explains a call that names a sender which has no command with the id.
func (t *Table) noneOfSender(call Call) string {
	reason := fmt.Sprintf("%q has sent no command with this id", call.SentBy)
	if t.early.own(call) != nil {
		reason += ", and since it is cancelled will send none that this credential may cancel"
	}
	if others := t.senders(call); others != "" {
		reason += "; this has not touched the command of " + others + ". An equal send shares that command, so cancel it under that sender's name"
	}
	return reason
}
