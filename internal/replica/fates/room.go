package fates

import (
	"bytes"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The table's limits. To keep within them it forgets commands that have ended, oldest first: their
// recipients' names for MaxBytes, and their ids and counts too for MaxCommands. If none has ended, it refuses.
const (
	MaxCommands = 1 << 16
	MaxBytes    = 512 << 20
	maxParts    = 1 << 18
)

// leastKept is how long a command is remembered in full after it has ended, so that its recipients can be listed.
const leastKept = 10 * 60 * 1000

// forgettable reports whether no recipient can need the command any more.
func (c *summary) forgettable(now uint64) bool {
	ended := c.changed
	switch {
	case c.cancelled != 0 || c.counts[missed]+c.counts[delivered]+c.counts[unknowable] == c.total:
	case c.expired(now):
		ended = c.expiry
	default:
		return false
	}
	return c.dropped > 0 || now >= ended+leastKept
}

// makeRoom prepares for a part of some size, and perhaps its command. It returns why there is no room, or "".
// Names that could be forgotten are kept only up to keepBytes, since every checkpoint has them.
func (t *Table) makeRoom(newCommand bool, size, keepBytes int64) (refusal string) {
	if newCommand && len(t.commands) >= MaxCommands {
		at := slices.IndexFunc(t.commands, func(c *command) bool { return c.forgettable(t.now) })
		if at < 0 {
			return t.full(fmt.Sprint(MaxCommands, " commands"))
		}
		c := t.commands[at]
		for len(c.parts) > 0 {
			t.dropPart(c)
		}
		if t.byID[c.id] = without(t.byID[c.id], slices.Index(t.byID[c.id], c)); len(t.byID[c.id]) == 0 {
			delete(t.byID, c.id)
		}
		t.commands = without(t.commands, at)
	}
	// Twice the size shrinks the table a little at a time.
	for freed, from := int64(0), 0; t.bytes+size > min(keepBytes, MaxBytes) && freed < 2*size || size > 0 && len(t.parts) >= maxParts; {
		skipped := slices.IndexFunc(t.parts[from:], func(p *part) bool { return p.command.forgettable(t.now) })
		if skipped < 0 {
			break
		}
		from += skipped
		freed += t.dropPart(t.parts[from].command)
	}
	if size > 0 && (t.bytes+size > MaxBytes || len(t.parts) >= maxParts) {
		return t.full("as many recipients as it may")
	}
	return ""
}

// A usage is what some commands take of the table.
type usage struct{ commands, parts, bytes int64 }

func (u *usage) add(c *command) {
	u.commands, u.parts, u.bytes = u.commands+1, u.parts+int64(len(c.parts)), u.bytes+c.bytes
}

// A share of the table counts as so many commands. Any sender may take leastShare.
const wholeTable, leastShare = MaxCommands, 16

// share returns how near the usage is to the nearest of the table's limits.
func (u *usage) share() int64 {
	return max(u.commands, u.parts*wholeTable/maxParts, u.bytes*wholeTable/MaxBytes)
}

// checkShare returns why a sender may take no more of the table, or "". One that lacks the right to the whole
// first level of its topic may take no more than remains, and none of the last quarter. So a few devices cannot
// keep the control room from sending.
func (t *Table) checkShare(call Call) (refusal string) {
	level := call.Part.Topic.Before
	if end := bytes.IndexByte(level, '/'); end >= 0 {
		level = level[:end+1]
	}
	kept := usage{int64(len(t.commands)), int64(len(t.parts)), t.bytes}
	if !call.Format.Has(rule.FleetQuotas) || kept.share() < wholeTable/2 || call.Rights.Cover(level) {
		return ""
	}
	var own, all usage
	for _, c := range t.commands {
		if c.forgettable(t.now) {
			continue
		}
		if all.add(c); c.sender == string(call.Sender) {
			own.add(c)
		}
	}
	if own.share() < leastShare || own.share()+all.share() < wholeTable && all.share() < wholeTable*3/4 {
		return ""
	}
	return fmt.Sprintf("this credential has taken its share of the table of commands, with %d that had not ended 10 minutes ago; cancel those that are no longer needed", own.commands)
}

func (t *Table) full(of string) string {
	reason := fmt.Sprintf("the cluster tracks %s, and no command among them ended over 10 minutes ago", of)
	if at := slices.IndexFunc(t.commands, func(c *command) bool { return c.state(t.now).Counts[wire.FatePending] > 0 }); at >= 0 {
		reason += fmt.Sprintf("; the oldest that you could cancel is %s", t.commands[at].id)
	}
	return reason
}

// dropPart forgets a command's oldest part, and returns its size.
func (t *Table) dropPart(c *command) int64 {
	p := c.parts[0]
	for i, name := range p.names.All() {
		if p.stages[i] == handed {
			t.awaited.remove(readerOf(name), p.commit+wire.Commit(i))
		}
	}
	first, _ := slices.BinarySearch(c.firsts, p.first)
	at := slices.Index(t.parts, p)
	c.parts, c.firsts, t.parts = without(c.parts, 0), without(c.firsts, first), without(t.parts, at)
	t.finder.remove(p, at)
	size := sizeOf(p.names, len(p.stages))
	c.dropped, c.bytes, t.bytes = c.dropped+1, c.bytes-size, t.bytes-size
	return size
}

// without removes an element, in time proportional to its index.
func without[T any](list []T, at int) []T {
	copy(list[1:], list[:at])
	clear(list[:1])
	return list[1:]
}
