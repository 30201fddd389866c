package fates

import (
	"fmt"
	"slices"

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
		delete(t.byID, c.id)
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
	c.parts, c.firsts, t.parts = without(c.parts, 0), without(c.firsts, first), without(t.parts, slices.Index(t.parts, p))
	size := sizeOf(p.names, len(p.stages))
	c.dropped, t.bytes = c.dropped+1, t.bytes-size
	return size
}

// without removes an element, in time proportional to its index.
func without[T any](list []T, at int) []T {
	copy(list[1:], list[:at])
	clear(list[:1])
	return list[1:]
}
